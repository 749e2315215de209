# During an upgrade, a client took processes of its cluster for another's

Found by an independent model tester who reviewed the fix for steps that reached another cluster.

**Symptom.** After one process had been upgraded and rolled back, a running client used none of the advertised URLs, and failed once its given URL had stopped.

**Cause.** The client had learned the cluster's identity from the upgraded process, and from then on distrusted every advertised URL that named none. A client that had learned none distrusted every upgraded process.

**Fix.** Until cluster version 4, which ends rollbacks, a process names its cluster only in the reply to a request that does. Serving processes therefore still check each other, and clients see one kind of reply.
When the version rises, a client takes the identity from a given URL, or from an advertised one that it has used.

Accepting any advertised URL when one side has no identity was rejected: through a tunnel to a cluster of the previous release, steps would again reach an upgraded cluster on the client's machine.

**Tests.** `cluster_names_itself_and_remembers_refusals_only_from_version_4`, `client_outlives_its_given_url_and_the_end_of_an_upgrade` and Python's `test_cluster_identity.py`.

**Cost.** Clients tell two clusters apart only if one of them is at cluster version 4. A client that had no reply from any remaining process before the version rose needs a given URL to learn the identity.
