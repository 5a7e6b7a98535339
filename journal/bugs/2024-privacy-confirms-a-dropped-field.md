# 2024: a privacy change with a key twice was confirmed in part

Status: fixed.

**Found by** a model checking earlier reports. A body with `withhold` twice got 200, and the first field was still shared.

**Cause.** `encoding/json` takes the last of two keys, in any letter case.

**Fix.** Such a body gets 400. So does a key step with two keys. A record was refused already.

**Test.** `TestAPrivacyChangeIsMadeOrRefusedWhole` and `TestOperatorsCommands` in `api`.

**Cost.** None.
