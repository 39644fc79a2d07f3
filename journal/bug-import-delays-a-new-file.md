# Bug: `import` wrote a manifest before a new file that it names

Found by an independent, model-run test. A release changed `latest.json` and added `index.android.bundle` and `Release.zip`. Both were written after the manifest, and stayed absent if the import was interrupted.

**Cause.** [The phases](import-phases.md) recognized repository metadata by the name up to its first dot, on the assumption that a misjudged name only delays a write. A delayed target follows its reference.

**Fix.** Whole names are matched. A new file that really has an index's name, such as `2/index.html`, now precedes the changed keys too, and still follows the other new files. So a new index precedes a changed file that it lists. That is rare, because repositories do not change a published package.

Tests: `TestNewFilePrecedesAChangedManifest`, `TestRepositoryMetadataFollowsItsTargets`.
