# One tenant's workers made the cluster forget other tenants' workflow names

**Found by** an independent model tester of tokens and tenants.

**How it showed.** After ten `hello` messages with 1,000 names each, another tenant's start got `is not registered` while its worker was away.

**Cause.** The table in the cluster map drops its oldest entries beyond 10,000.

**Fix.** The replicated command is unchanged. A serving process no longer sends a new name that would displace an entry, nor, once the table is half full, more than 1,000 for the prefix of one token.

**Test.** `names_of_one_token_neither_displace_nor_exclude_those_of_another`.

**Cost.** A process adds 200 names every half second. A name that does not fit can be started only while its worker is connected.
