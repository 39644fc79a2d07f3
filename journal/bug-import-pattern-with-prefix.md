# Bug: `import --delete` deleted keys that `--exclude` named

Found by an independent, model-run test. `--prefix site/ --delete --exclude 'site/uploads/**'` spells the keys as `list` and `--dry-run` print them. Patterns are matched without the prefix, so this one matched nothing, and the uploads were deleted without a message.

**Fix.** A pattern of `--exclude`, `--last` or `--allow-sensitive` that starts with the prefix is refused before anything changes, and the error names both spellings.

Matching both forms was rejected: `--exclude site` would then match every key and silently disable `--delete`. Refusing a pattern that matches nothing would break scripts that exclude `.git` from any tree.

Test: `TestPatternThatStartsWithThePrefixIsRefused`.
