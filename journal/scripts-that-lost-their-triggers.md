# Scripts that lost their triggers

Five finders' scripts ended with "could not run", so they showed neither a bug nor its fix. [A patch](patches/five-scripts-reach-their-triggers.patch) for the folder of finds mends them. Each now shows its bug on `b1624841` and passes on this code, so nothing needed fixing. Their verdicts are unchanged. Only the model that changed them has read them.

| Script | Why it stopped | Change |
| --- | --- | --- |
| `proxy-502-called-a-failure`, `lost-reply-called-a-failure` | A pipe stood in for the spare. The store now reads both files before it writes either, so the write hung before it reached the disk | `strace` holds the spare's first system call of the commit |
| `second-damage-overwrites-offer` | A spare that is known to be current now replaces an emptied record, so none was offered | It also removes the proof of that, as an earlier release does |
| `withheld-value-in-a-later-epoch` | The command now waits for the epoch's end, which is the fix | It checks the first epoch that ends after the command has returned |
| `ask-prints-another-revisions-unit` | Signing [refuses its revision](one-unit-for-a-name.md) | An earlier release signs, and the numbers are set once that applies |

The last at first passed with no figure of the new revision at all: its write came while the change of unit waited, and so was in doubt. It now needs figures of both revisions.

## Under seats

The first four pass under both engines. `withheld-value-in-a-later-epoch` took an id for half an epoch, and so could not run at a shorter step. It now reads the step from the status, and aims at an epoch in which its question is answered, which is twice an epoch at any step.
At a step of 3 s it passes, and shows its bug once the command's wait is taken out. The other three were run under seats only with a step of half an epoch.
