# A relay could hold a status across a device's sleep

Found by an independent, model-run test, by reading the code, and reproduced in the status checkers of both SDKs.

A relay's request has a timeout of 4 s, but timers stop while a device sleeps. A provider could have a status signed, hold it until the device woke, and deliver it then.
The check's validity had expired, yet its success released the call that waited for it. That call missed any conviction, retirement or replacement of aggregators during the sleep.

A relayed status now counts as a failure once its nonce is an epoch old on the wall clock, so a check that a call waits for ends at the validators.
Restarting with a new nonce would spare the validators, but would never end where a check takes longer than a short epoch.
