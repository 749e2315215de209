# One lost reply from the bucket prolonged a hold by 30 s

**Found by** independent model testers of the operator's procedures.

**How it showed.** All store machines rebooted, and the bucket lost half of its replies for 6 s. The first step succeeded 30.8 s after that, and after 0.1 s without the fault.

**Cause.** A hold ends once a process has listed and read the published receipts. Unlike [those for the marker](bug-lost-reply-stalls-the-marker.md), these requests were sent once, with a timeout of 30 s.

**Fix.** They are sent again after each 5 s without a result.

**Test.** `listing_and_read_outlast_a_lost_reply`.

**Cost.** Up to five more copies of each such request while the bucket does not answer.
