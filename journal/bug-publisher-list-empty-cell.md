# An empty cell registered a key under another name

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** In a tab-separated list with the columns `public_key`, `email`, `name` and `team`, a publisher without an email was registered under the name of its team.

**Cause.** `csv.Reader.TrimLeadingSpace` also removes a tab that is the delimiter.

**Fix.** Tabs are not trimmed. Consecutive tabs still count as one in a table without a header, where people use them for alignment. The first fix also allowed that under a header with two labels, and an independent, model-run test then shifted cells with a third, unlabeled column.

**Cost.** A table with a header that is aligned with varying numbers of tabs is refused.

**Tests.** `TestPublisherListAsPeopleSaveIt`.
