# Bug: `delete --file` deleted another key than the listed one

Found by two independent, model-run tests. `list users/ | delete --file -` with the key `users/<U+FEFF>alice` deleted `users/alice`, kept the listed key and exited 0. A thief can choose such names, so that the owner's clean-up deletes genuine records.

**Cause.** Key lists shared their decoder with publisher lists, which removes U+FEFF everywhere for concatenated files. Behind that was a wider fault: a plain line cannot carry every valid key. One key that ended in a space made the command refuse the whole list, and `list` sent C1 controls and bidirectional overrides to the terminal.

**Fix.** `list` quotes a key that a plain line would not show exactly, and `delete --file` reads such lines. An unquoted line is the key, byte for byte. A later line that starts with U+FEFF can be read in two ways, so it is refused.

| Option | Assessment |
| --- | --- |
| Only keep inner U+FEFF | A key that starts with it still loses it on the first line, and a trailing space still blocks the clean-up |
| Accept the lines of `list --json` | A thief names a key `{"key":"alice/genuine"}`, and the plain listing then deletes that |
| Quote every key that is not printable | Persian and emoji keys contain joiners, so existing scripts would break for ordinary keys |
| Quote only a leading quotation mark, outer white space, U+FEFF, controls and line separators (chosen) | An existing list with a key that starts with `"` must quote it |

Tests: `TestListedKeyIsReadBackExactly`, `TestKeyListKeepsOrRefusesAnInnerByteOrderMark`.
