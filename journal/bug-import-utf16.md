# `import` missed a private key in UTF-16, and altered invalid UTF-16

**Found by** an independent, model-run test of the operator's tools, as leads.

**Symptom.** A private key in a UTF-16 file passed the check for secrets. A lone surrogate in JSON Lines became U+FFFD.

**Cause.** The markers were searched only as ASCII, and the decoder substitutes silently.

**Fix.** The markers are searched in UTF-16 too, and a line of UTF-16 with U+FFFD is refused.

**Cost.** An intended U+FFFD needs an escape in UTF-16.

**Tests.** `TestUTF16HidesNoPrivateKeyAndIsNotAltered`.
