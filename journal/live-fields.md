# Live fields

**The problem.** Tried as an operator would, Tidepool's figures were a day old, since the feeder measures daily. Feeding more often through `record set` costs two flash writes and a process of 10 ms for each changed value. A router already knows its clients, load and counters.

## Where the reading runs

| Option | Outcome |
| --- | --- |
| A shell loop that calls `record set` | No code, but every value reaches the flash, and a dead loop leaves its last value standing |
| A second process, with a call that sets values in memory | By argument: a second Go runtime is about 4 MiB, and the values need a lease |
| In the node, chosen | No measurable memory, below. The parser shares the node's one processor, so it is paced |

The stored record never holds a live value. They are laid over it wherever it is shown or shared, so none of the code that saves ages, spares or backups had to learn of them. A write to a live field is refused, since a confirmed value that never counts would be a silent loss.

## Parsers

Sizes are of the MIPS build under `xz`. Each library was added to a small program that has `net/http` and `encoding/json`.

| Option | Bytes | Why not |
| --- | --- | --- |
| `prometheus/common/expfmt` 0.75 | 324,588 | It would fit, but builds every family in memory, and fails a whole reply for one odd line |
| `tidwall/gjson` 1.22 | 32,392 | It needs the whole reply in memory, and does not validate by itself |
| The standard tokenizer for JSON, and 160 lines for Prometheus text, chosen | 84,452 for the whole feature, with whatever else landed in those minutes | |

`BenchmarkAll`: JSON goes at 15 MB/s and makes 14 bytes of garbage for each byte; Prometheus text at 770 MB/s with 8 KiB in all, since only lines of a wanted name are parsed. Nothing was timed on a router.

## What it costs a node

Twelve real processes at a 12 s epoch for two minutes, two of each kind, under each engine. No node had a stall, and all were counted.

| Source | Most private memory, MiB: seats | default | Processor, ms: seats |
| --- | --- | --- | --- |
| None, and 13 stored values | 4.64 | 4.61 | 290 to 330 |
| `gluon.toml` | 4.54 | 4.73 | 320 to 330 |
| A real Prometheus's `/metrics` | 4.61 | 4.68 | 280 |
| 3.8 MB of JSON every 2 s | 4.59 | 4.92 | 15,600 |
| An endless string every 2 s | 4.50 | 4.76 | 400 to 430 |
| A command that hangs | 4.37 | 4.71 | 290 |

On 60 processes at the default epoch, after nine minutes with the 13 fields of `fields.toml`, the median and the most were 4.54 and 4.95 MiB under the seats, and 4.69 and **5.07** under the default engine. Before live fields and reports, the same values from disk took 4.66 and 5.06 there.

**Pacing.** The parser gets 4 KiB at a time, and rests as long as it has worked after each millisecond. With that 3.8 MB read without a break, `GET /v1/record` took, at the 99th percentile of three alternating runs:

| No source | Paced | Not paced |
| --- | --- | --- |
| 0.8 to 3.1 ms | 2.3 to 2.8 ms | 67 to 76 ms |

## Counters

| A fall is | Fails when |
| --- | --- |
| Always a reset from 0, as in Prometheus | A 32-bit byte counter wraps every 34 s at 1 Gbit/s, and each wrap is a false dip |
| Always a wrap | A reboot of an interface is a spike of gigabits |
| Declared in the settings | A counter of 32 bits is reset too, and nobody knows its width |
| A wrap if that means at most twice the last rate, and otherwise the last rate stands once, chosen | A rate that more than doubles just as its counter wraps is one reading late. One that wraps twice between readings is too low |

Each matched counter has its own rate, since the sum over stations falls whenever one leaves.

## Wrong guesses

- I took an absent member for 0 in a sum. That makes a slip in a path a confident 0, so only a set that is there and empty counts so.
- The first rule for that looked only at the last `*`. Gluon's source shows that a router without neighbours prints `"batadv": {}`, one level up.
- `ubus list` succeeds and prints nothing for a user without an access list, which would have been 0 clients on every router. The shipped command checks that it can see `system`.

The replies' keys were read in the sources of procd, netifd, ubus and Gluon. Those of hostapd are the feeder's. Nothing ran on a router, so the package leaves the sources off.

## The alert for a figure that has worsened

A threshold for each field would need a unit and an operator. The rule takes the better end from `lower`, and its scale from the last day and from the standard error. With k of n routers bad the mean is about √k standard errors, so two of them ignore any single router.

My first version followed its usual level during an alert, and took the most so far while Prometheus was young. It passed 14 synthetic cases and never fired on real nodes. The likely cause, which two new cases reproduce: routers turn bad a few answers apart, and each step became the usual level. It is now frozen through a spell.

**The drill.** 60 real processes at the default epoch, with the shipped `gluon.toml`, `fields.toml`, rules and scrape interval, and a stand-in for respondd. The ten routers of one firmware on one model began to drop 10 to 30% of their packets, twice.

| Engine | Alert after | Over after | False alerts in 200 s of calm |
| --- | --- | --- | --- |
| Seats | 32 s, 37 s | 27 s, 32 s | None |
| Default | 47 s, 52 s | 57 s, 32 s | None |

Each time three alerts named the mesh, that firmware and that model. The phases of a reading, a scrape and an evaluation add up to 40 s at worst, so the default engine can miss a minute.
