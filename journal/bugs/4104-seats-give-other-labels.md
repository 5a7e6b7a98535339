# 4104: seats give false labels that the mixers do not

Status: open.

**Found by** playing the label's histories on seats: `go test ./internal/protocol/labeltest -run . -seats`. [The label at every step](../label-at-every-step.md#checks) sorts those that fail.

**Cause.** The label of the seats goes by counts. It lacks the mixers' rules for copied disks, and for routers that are replaced between two answers.

**Test.** `TestOpenOnSeatsCopiesOfAWholeDiskMakeUpNoMinoritysHalf`, an expected failure.
