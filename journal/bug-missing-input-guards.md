# Five documented guards were missing

**Found by** an independent, model-run test of the guards. It showed the first two on processes, and the others by reading.

| Promise | What was accepted | Fix | Test |
| --- | --- | --- | --- |
| Public ports use TLS 1.3 | TLS 1.2 at the gateway and the dashboard, which have their own listener | A minimum version | `TestTLS` |
| No key of small order | A server's key in a genesis file, in both SDKs. It may be absent, so it had no check | A present key is checked | `TestGenesisFileIsValidatedByTheRulesOfEveryRelease`, `genesis.test.ts` |
| Key files are private | A TLS key of any mode | Refused if it is open to all users. A group may read it, as is usual for certificates | `TestCertificateIsReloadedUnlessItIsInvalid` |
| One encoding per message | A request for a page with a trailing `false` | Refused. No release sends it | `TestPageRequestHasOneEncoding` |
| YAML has at most 32 levels | Any nesting by indentation | The columns of open collections are counted | `TestNestingByIndentationIsLimited` |

The contract still takes a later configuration with such a server key, because refusing it would need a new rules version. Only the owner can post one, and `configure` refuses the key.

**Cost.** A node or gateway whose TLS key has mode 0644 does not start until that is changed.
