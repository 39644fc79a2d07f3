# A digest of zero disables the check of an export

**Found by** an independent, model-run reading of the restore fixes.

**Symptom.** `import --digest` with 64 zeros accepts any export, after the warning that the flag is absent.

**Cause.** The zero hash stands for an absent option.

**Fix.** The flag refuses it. That has no cost.

**Test.** `TestImportRefusesAZeroDigest`.
