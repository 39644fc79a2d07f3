# Arguments of the wrong type have no error code in TypeScript

**Found by** an independent, model-run test of the clients, as a lead.

**Symptom.** `getMany(null)` and `cancelWrite(undefined)` threw `TypeError`. `expectedVersion: null` gave `conflict`.

**Cause.** Only values were checked, and `??` let `null` pass for an absent option.

**Fix.** `arguments.ts` checks the types of options, signals, statuses, stores, signers and callbacks, and the error is `invalid`.

**Cost.** None.

**Test.** "an argument of the wrong type is invalid, and changes nothing" in `call-outcomes.test.ts`.
