# Another tab kept sending a withdrawn write

**Found by** an independent, model-run test of the clients.

**Symptom.** During an outage, one tab's `cancelWrite` stored `withdrawn`. A second tab sent the value 4 or 5 more times, and it applied when the outage ended.

**Cause.** A cancellation ended only its own tab's request. Every tab resends pending writes, and the retries of one send never read the store.

**Fix.** Each request of a write first checks the store. A running request ends once its tab's index shows the withdrawal.

**Cost.** One read of the store for each request, and about 90 bytes of the bundle, whose ceiling rises. Another tab's upload that has already started can go on until that tab's next poll, after up to 5 s, so a server may still receive and apply it.

**Tests.** `sdk/typescript/test/writes.test.ts`.
