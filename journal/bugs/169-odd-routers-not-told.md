# 169: two routers with an edited mesh file were told to check their firewall

Status: fixed.

**Found by** a model testing the operator's tools. One such router was told `other_questions`. Two got `partition` and a false `dial_out_only`.

**Cause.** The status took a router for the odd one only if it had no link, and the two linked with each other.

**Fix.** It also does if the router has met other questions in the last four epochs, and is in no mesh or on a side of half or less. `dial_out_only` is then left out, since those who would check it turn it away.

**Test.** `TestTwoRoutersWithOtherQuestionsAreToldSo` in `internal/daemon`.

**Cost.** Nothing.
