# A second tab hides the eviction of a pending write

**Found by** an independent, model-run test of the clients.

**Symptom.** The browser deleted IndexedDB with a pending write. A reader tab used the store first, and no tab ever got `not_found`.

**Cause.** The cookie was compared only by the code that created the database, and only `Client.open` read the result.

**Fix.** A database has a random ID, and the cookie names it. Any client that finds another ID in the cookie reports the loss before it replaces the cookie. So it no longer matters which tab or worker creates the database. One of an earlier release has the ID "1", which is that release's cookie.

**Cost.** Each read of the store has a second request.

**Test.** "an eviction is reported although another tab has created the database again" in `browser.test.ts`.
