# An empty cell registered a key under another name

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** In a tab-separated list with the columns `public_key`, `email`, `name` and `team`, a publisher without an email was registered under the name of its team.

**Cause.** `csv.Reader.TrimLeadingSpace` also removes a tab that is the delimiter.

**Fix.** Tabs are not trimmed. Consecutive tabs still count as one in a table of two columns, where people use them for alignment and no cell can be mistaken for another.

**Cost.** A wider table that is aligned with repeated tabs is refused.

**Tests.** `TestPublisherListAsPeopleSaveIt`.
