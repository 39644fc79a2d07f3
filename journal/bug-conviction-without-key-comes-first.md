# A conviction without the key comes first

**Symptom.** The demo's test failed in CI, because `conviction-0.json` had no version to tamper with.

**Cause.** A client sends its view first and its receipts in a second request. An aggregator waits 100 ms for them, and then convicts from the two checkpoints alone.
With three demos at a time beside the whole test suite, 2 of 9 runs had such a first conviction. The first guess was that the key had been lost; it was in `conviction-1.json`, which the demo printed.

| Option | Assessment |
| --- | --- |
| Wait longer for receipts | Delays every conviction whose victim has none, and only makes the race rarer |
| Send the receipts with the view | Removes the race. It needs a new request in both SDKs, and is not built |
| Tamper with the file that the demo names | Chosen for the test. It still requires the key, the version and the value hash in that file |
