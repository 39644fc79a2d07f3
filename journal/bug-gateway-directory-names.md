# Bug: the gateway answered 404 for directories that exist

Found by comparing its rules with those of a static file server, and by an independent, model-run test.

| Request | Was | Cause |
| --- | --- | --- |
| `/zope.interface` or `/v1.2`, without a final slash | 404 | A name with a dot skipped the read of the index page, to save a read for updaters that poll for absent files |
| `/name` or `/name/`, after that key was deleted and `name/index.html` written | 404 for ever | A tombstone ended the search |
| Any path, with `--prefix repo` | 404 | `import` refused a prefix without a separator, and the gateway did not |

**Fix.** Each path without a value reads its index page, and both commands share the check of the prefix. A tombstone still hides the same key spelled without `.` segments. The cost is a second read for an absent file.

The gateway's unit and the runbook's dashboard also both listened on port 8081; the dashboard's example now uses 8090.

Tests: `TestIndexPagesAndMediaTypes`, `usage.txtar`.
