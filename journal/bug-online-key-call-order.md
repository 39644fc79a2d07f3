# Two calls of a new online key applied in the other order

**Found by** the project's own list of known issues.

**Cause.** A new Go client read the owner policies outside its outbox: before a call entered it, or after the outbox had refused the call for lack of a registration. Whichever call finished that read first wrote first. TypeScript takes the ownership from an option.

**Fix.** A version read that shows no registration reads the policies before the outbox gets its result, so the calls keep their positions. Calls that must read them before they enter wait for the earlier calls of their keys.

**Cost.** An unregistered key without `Options.Publisher` reads the policies twice before its call fails. If the first read fails and the second succeeds, the order is still that of the second.

**Test.** `TestCallsOfANewOnlineKeyKeepTheirOrder`.
