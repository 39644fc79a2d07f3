# A withdrawn write can apply

**Found by** the project's own list of known issues.

**Cause.** A signed write is valid until its version is taken, and a refusal is unsigned.

**Still open.** No client can prevent this. The server may apply the write before it sends the refusal, or refuse every replacement and keep the signature. So `withdrawn` promises only that the client has stopped sending, and `CancelWrite` succeeds only with proof.

**Failed attempt.** `Put` called `CancelWrite` after each refusal as too large. The server refused the replacement too, and then applied the write. Against an honest proxy, it would only write a version that the application did not ask for.

**Test.** `TestWithdrawnWriteNeverApplies` is the expected failure.
