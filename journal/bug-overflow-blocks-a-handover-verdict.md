# A withheld log delayed verdicts after a handover

A simulator seed broke the two-epoch deadline: every aggregator was replaced while the provider withheld its log, and the first epoch of the new members got no verdict until it released the log.

A new member reported nothing `overdue` until the old ones had handed over all their views. An old member keeps views beyond its memory limit on disk, and can hand them over only once its log has reached them.
So a provider that signs over 16,384 views (4 in the simulator) and withholds them controlled both.

An `ok` report needs every view. An `overdue` report does not: holding fewer views cannot make a member miss more. It now waits only until a quorum of the old members has stopped and answered.
