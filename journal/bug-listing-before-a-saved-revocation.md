# `--delete-records` could use a listing from before the revocation

Found by an independent, model-run review. If the revocation already existed, the command did not wait until it was saved, and accepted any listing in which the registration was a tombstone.
An unsaved listing needs only f+1 members, so it can be of a branch that has the revocation and lacks the thief's last puts. An older one can show an earlier key's revocation. Either way the command would exit 0.

It now takes a confirmed read of the revocation, waits until the state that verifies the listing has saved that read's head, and requires that version. The test checks the wait; the two listings were not reproduced.
