# A million independent clients

## The question

On one 32-core machine, 108,000 independent clients and their nodes [need 33 cores](release-day.md#woodvales-phones-on-one-machine), two thirds of them for the simulated clients, and collapse.
The clients' profile is flat: system calls 13%, the scheduler 17%, signatures 9%, handshakes and dials 10%, allocation 10%. No single change frees the quarter that the run lacks.
At half of that load the machine showed what each role costs, but it cannot separate the nodes' limit from the load generator's. So:

1. With the clients on other machines, do the nodes carry a quarter of `scenarios/woodvale-10x-phones.yaml` (252,000 sessions, 160,000 operations a second), through forks, the loss of the leader, an edge and an aggregator, and 100 cheats?
2. If so, do they carry all of it, and does one group of aggregators suffice?

The quarter needs about 190 cores: 112 for clients at 500 µs per operation with a third to spare, 32 for edges, 24 for servers, 16 for aggregators and 4 for validators.

A first quarter run left a third question: were its slow convictions caused by seven validators on one machine and a cheat's process that also carried load? The repeat separates both.
The million collapsed before its first fault, so a fourth: does the quarter pass with five voters, now that an edge's clients no longer dial the servers?
That run's histories were copied while 14 shards still drained, and G1, G4 and G5 failed on them. A fifth: do they pass on whole histories, or does the overload after a conviction lose something?
