# A rehearsal took slots of the live cluster

**Found by** an independent model tester of the operator's procedures.

**How it showed.** A copy of one store disk was recovered on other addresses, with its own prefix. Its serving processes registered in the original cluster, and 11 of 20 steps there failed.

**Cause.** The recovered map still had the original's addresses, and a node served it before its own announcement was committed. It also had the original's serving
processes, to which the rehearsal could have forwarded writes, and the addresses of other survivors, which its store nodes dialled.

**Fix.** A forced recovery erases every store address and every serving process from the map, and each announces itself again. A node gives a new client no map that lists
it under another address. Sending the generation in heartbeats was rejected: it would leave the other requests, and the store nodes' own connections.

**Tests.** `forced_recovery_leaves_no_address_in_the_map_and_running_servers_register_again`. `rehearsal_on_a_copy_of_the_prefix_does_not_join_the_original` runs the
procedure, in which the bug was a race.

**Cost.** Several survivors need `--peers` to find each other. No format changed.
