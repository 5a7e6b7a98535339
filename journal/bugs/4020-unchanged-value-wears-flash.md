# 4020: setting a value that had not changed wrote the flash twice

Status: fixed.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** Every write gave its values a new date, so the record always differed.

**Fix.** A write that changes no value and no unit keeps the old dates and skips the disk, unless a field that it names has a `max_age`, now or in a waiting revision, or a date is an hour old. Feeding once a minute falls from 2,880 writes a day to 48, by arithmetic.

| Option | Outcome, by argument |
| --- | --- |
| Never write a repeat | A revision that brings a `max_age` would find a value of a daily feeder months old |
| A new date in memory only | A confirmed date would not outlast a power cut, as is promised |
| Trust what the process read at its start | An earlier process's sync may have failed. So the first write of each process goes to disk, as does one that finds either copy changed |

**Test.** `TestSettingAValueAgainWritesOnlyWhereThatGainsSomething` on a real process, and `TestARepeatedValueKeepsItsDateForAnHourAndOnlyInItsUnit`.
`TestTheDiskHoldsEachConfirmedRecordWithItsDates` demanded a write for a repeat, since a revision may bring a `max_age`. It now demands none for its two repeats, and still that the disk has the values and dates in use.

**What the fix broke.** It forgot the repeat's date, so a revision that brought a short `max_age` dropped a value that had just been confirmed. `c128aa3c` counts that value. The node now keeps the date in memory, and writes it when a revision brings a `max_age`, when the disk's date is an hour old, with any other write, and at a stop. Only a crash in between loses it, and then by under an hour.
`TestAValueThatWasSetAgainHasThatAgeUnderALaterMaxAge` shows it.
