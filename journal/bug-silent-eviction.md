# An eviction while no page was open lost unsaved writes silently

**Found by** the project's own records.

**Symptom.** The next page opened an empty database, listed no write and reported nothing.

**Cause.** A browser evicts all storage of an origin together, so the database looked like that of a first visit.

**Fix.** Cookies are not part of that storage. A page keeps one while the outbox has a pending or receipted write. A store that has to create its database although the cookie exists gives the client a `lossReason`,
which goes to `onError` as `not_found`, or to the console without that callback. Setting the cookie also calls `navigator.storage.persist()`, which prevents the eviction where the browser grants it.

**Rejected on paper.** Keeping the writes themselves in cookies: a cookie has 4 KB and travels with every request. Refusing writes without persistent storage: browsers deny that to most sites.

**Still open.** If the cookies go too, as when the user clears the site's data, the browser's state equals that of a first visit, and so must the client's behaviour.
A write that never reached a server is known nowhere else. A worker has no `document.cookie`, and so sets no marker.

**Cost.** A cookie of about 80 bytes on a publishing site's requests while writes are unsaved, and one permission prompt in Firefox. The report does not name the keys.

**Tests.** "the next page reports unsaved writes that were evicted while no page was open", in Chromium. It deletes the storage through the DevTools protocol, and not by filling a disk.
The expected failure beside it replaces one that cleared a `MemoryStore`, which no browser mechanism could affect.
