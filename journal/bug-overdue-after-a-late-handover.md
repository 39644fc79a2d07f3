# A late handover made an honest provider `unverified`

Found by an independent, model-run test, in 1 of 150 seeds of the `handover` workload. Three new members reached only the validators for three epochs. Once the old members answered,
the new ones could report `overdue`, and the epoch's deadline had long passed. The verdict was `unverified` six slots after the links returned.

A handover is complete only when the log contains the stopped heads. A new member now waits for that, for at most half an epoch after each first answer.
The first fix applied to every epoch after a handover, and so delayed a cheated epoch of the middle group of two successive handovers. It now applies only to epochs of the active configuration.
