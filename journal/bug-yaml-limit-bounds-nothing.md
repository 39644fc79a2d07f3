# Bug: the limit on a YAML file bounded neither memory nor time

Found by an independent, model-run test.

| Input | Was | Cause | Limit now |
| --- | --- | --- | --- |
| A file of 2 GiB; also a genesis file, or `verify --value` | Read completely | The check came after the read | The read stops at the limit |
| One name of 100 KB above 100,000 items | Over 1.5 GiB | The parser gives each node a copy of its path | 1,024 bytes of path, and 200,000 tokens |
| 100,000 names | Over 20 s | The parser is quadratic in a mapping's names | 20,000 names |

A limit on one name is not enough, since 32 levels multiply it. The path is estimated from the tokens, before the parser runs. Its level is the column of a line's first token that is no dash, because a list may have the indentation of its parent.

Tests: `TestExpansionBeyondTheLimitsIsRefused`, `usage.txtar`.
