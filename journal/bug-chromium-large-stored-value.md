# Chromium could not read a stored value over 64 KiB

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** A put of 200 KB stayed `pending` for ever. After some hundred small writes the list of outcomes had that size, and `Client.open` failed in every later page.

**Cause.** The store read each result when its transaction completed. After an explicit `commit()`, Chromium 156 sends that event while the request for a large value is still pending.

**Fix.** The store also waits for each pending request. It keeps `commit()`, so that a frozen tab blocks no other. The stored data was intact, so an affected store opens again and sends its writes.

**Cost.** None.

**Tests.** "IndexedDB returns values that Chromium keeps in files, while another connection replaces them".
