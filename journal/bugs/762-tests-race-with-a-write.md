# 762: Two tests raced with a router's own writes

Status: fixed.

**Found** by a model that ran `cmd/tidepool` about 50 times. Each test failed once.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestClonedDisksAreCountedOnceEach` | It listed a running router's folder, and a draft was renamed before it was copied | The copy leaves out a file that has gone |
| `TestFullDiskKeepsTheOldRecordAndTheNodeRunning` | A write succeeded on the disk that it had just filled. By reading, the router was then dating its first record, which frees the old file's room | It fills the disk until no draft is left and nothing more fits |

The product is unchanged.
