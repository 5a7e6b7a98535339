# Two copies of one fact

Bugs [101](bugs/101-second-key-change.md), [356](bugs/356-upgrade-revives-replaced-key.md), [359](bugs/359-down-and-up-stale-files.md) and [61](bugs/061-refused-change-takes-effect.md) had each been narrowed and not ended. In each, two histories leave the same disk, and the node guessed which had happened. Now it acts only on proof, and otherwise says so and lets the operator choose.

## Keys

The mesh file and the saved ring both decided the key. Four fields and five functions guessed whether an edit had come before a step, and two tests showed pairs of histories that no guess could serve.

Now a ring, once saved, decides alone. The file may name any key that the ring holds or has retired. Any other stops the start, and `tidepool key settle` takes the operator's choice.

| Option | Outcome |
| --- | --- |
| Ignore the file once there is a ring | An operator who replaces a leaked key by file would keep the leaked one, with no sign |
| Save the file's keys at the first start | One rule for all routers. But mending a mistyped key, or replacing keys by files alone, would then stop every router, and protects no step. So the ring stays empty until the first step |
| Stop at any difference between file and ring | Every restart between steps 2 and 4 of the guide would need a visit |
| Start, stay out of the mesh, and settle over HTTP | A second way to be half started. A command on the folder needs no running node. It is usually run by root, so a write by root now goes to the folder's owner |

An earlier release's ring may have been overruled by an edit without being rewritten. Where the folder records that, the upgrade takes the file's keys. Where it does not, it looks exactly like a router between `use` and `retire`, which must open unchanged; the changelog has the step.

`keys.spare` still serves without proof. The alternative is the mesh file, which knows no retired key, and a wrong key costs answers but falsifies none. (It has since been [written before the confirmation](twins-and-facts.md).)

## The spare record

The spare was removed at each write, so as never to be behind. A release that does not know the file defeats that.

Each file begins with the checksum of its content. If the damaged record still has the spare's checksum, or its content, the two are one version. That holds after any one flipped byte, and any truncation that leaves 32 bytes; the test tries each position. It fails for an empty or zeroed file, which used to be mended unaided and now waits for `tidepool record spare --restore`. That is the cost.

The offer has a file of its own, because the daily feeder would otherwise overwrite the only copy of the fields that it does not measure. For the same reason a restore fills only the missing fields. A write no longer unlinks the spare. I also took out the empty spare that marks a lost record, by letting `record.damaged` exist only while the record is lost. That was put back: the guide says that a damaged file is kept under that name, and a reproduction relied on it.

Numbering the versions was dropped: an earlier release would not raise the number.

## An unknown outcome

The 500 for a write that could not be taken back differed from a refusal only in its text. It is now 504, which proxies also use for "sent, and no word back"; 507 would claim that nothing was stored.

Three more cases had the same meaning and passed for plain failures: a rename that itself fails with `EIO`, a disk that hangs past the listener's deadline, and a node that dies before it replies. The table of mishaps used to allow either value after any kill. It now does so only if the client was told "unknown".
