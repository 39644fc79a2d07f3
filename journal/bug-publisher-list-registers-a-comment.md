# Bug: a commented-out publisher was registered

Found by an independent, model-run test. The line `#retired KEY` registered the publisher `#retired`, so a retired key could write again. Lists had no comments, and `#` is valid in a name.

**Fix.** A line that starts with `#` is ignored, unless a delimiter follows at once, as in the spreadsheet header `#,name,key`. A publisher whose name starts with `#` can be quoted in CSV, or added by itself.

Test: `TestPublisherListAsPeopleSaveIt`.
