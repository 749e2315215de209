# Abandoned reads of absent sessions delayed other tenants

**Found by** an independent model tester of the fixes between tenants.

**How it showed.** A tenant with 2,000 slow migrations read 560 absent sessions and disconnected. Another tenant's requests then took 15 to 45 s.

**Cause.** The preview of the migrations kept one query thread for all of them, and was never cancelled.

**Fix.** It takes the thread for one migration at a time, and is interrupted when its request is dropped.

**Test.** quirelog `absent_sessions::preview_ends_when_its_client_leaves`.

**Cost.** None.
