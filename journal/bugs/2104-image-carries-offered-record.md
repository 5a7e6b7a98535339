# 2104: a clone offered its original's values

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** An image that was prepared by the guide kept `record.offered`, withheld values included.

**Cause.** The guide and the node both overlooked that file.

**Fix.** A clone removes it at its first start.

**Test.** `TestAnImageOffersNoneOfTheOriginalsValues` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
