# Bug: two lost ClientHellos silenced a victim for 10 to 30 s

**Found by** an independent, model-run test of the fixes. Proxies closed a victim's connections for 0.5 s, and convictions took 20 to 29 s.

**Cause.** A [hint](view-hints.md) counted as delivered once TCP had connected. A proxy, a crashing member or one of an earlier release ranks nothing.

**Fix.** A member that has read a hint and has no room sends TLS alert 224. A hint counts only while its dial is pending, or after that alert. Any other failure brings back the short backoff. Whoever can forge the alert can also block the connection.

**Cost.** One more packet for each refusal. The runs at full size precede it.

Tests: `TestLostHintsDoNotExtendTheBackoff`, `TestEvictedHintGetsAnAlert`.
