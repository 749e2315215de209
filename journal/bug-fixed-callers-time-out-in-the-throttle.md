# A fixed number of callers timed out in the throttle

**Status.** Fixed. No release had it.

**Found by** an independent model tester.

**Symptom.** 6,480 Rust tasks each sent one write after the other, which was 15 s of work in order. 2,332 calls failed after 60 s without having been sent, while the median call took 0.6 s.

**Cause.** [New calls go first](past-saturation.md#new-calls-first). A caller that gets its reply is at once the newest waiter again, so a few callers used five sixths of the slots. A closed loop has no excess to shed.

**Fix.** A window compares its queue's arrivals with its grants, over periods of at least 1 s and 128 grants. While they differ by under an eighth, the oldest call goes first. An overload has more arrivals, and the time after it fewer, so both keep their order.
A share that follows the oldest call's deadline was rejected by argument: it needs an estimate of the rate, and delays new calls after each overload. All three clients have the rule.

**Test.** `fixed_number_of_callers_waits_little_longer_than_in_order`, and the same in Python and TypeScript.

**Cost.** While a backlog exists and new calls arrive at 88 to 112% of the capacity, they wait behind it.
