# 142: mixers sent copies that no receiver could read

Status: fixed.

**Found by** a model testing the guards. With 1,000 fields, `turn = 16` and no fault, routers reported malformed packets and refused epochs.

**Cause.** A copy took up to 96 records, whatever their size. Nine wide ones are over the 160 fragments that a receiver takes, and past 255 the count wrapped.

**Fix.** Copies and forwards are batched by size too, up to 30 KB, and the next batch follows the reply at once. A message that no peer could read is not sent, and counts as withheld. A receiver now checks the checksum of what it has put together.

**Test.** `TestAMixerCopiesManyWideRecords` in `internal/protocol/mixing`, where one router had 16,096 malformed packets, and two tests of fragments in `internal/protocol/wire`. The case passes on real processes.

**Cost.** One round trip for each further 30 KB that a mixer holds. The reference mesh never has a second batch for size.
