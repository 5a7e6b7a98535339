"""usage: abandoned_write.py BIN abandoned SEED OUT. Bug 1480: a client gives up a write to a paused node, and then has another confirmed."""
import json, time
import record as r

def abandoned():
    r.build("flat", 8, 6); r.DONE.set(); time.sleep(.6); r.DONE.clear()
    n, undone, tries = r.nodes[0], 0, 15; n.start()
    while not n.ready: time.sleep(.05)
    for _ in range(tries):
        r.pause([n], 2.3 / r.E); old, new = n.record(), n.record()
        assert [n.call("PUT", "/v1/record", rec)[0] for rec in (old, new)] == [0, 200]
        time.sleep(.3); undone += json.loads(n.call("GET", "/v1/record")[1]) == old
    print(undone, "of", tries, "confirmed writes were undone", flush=True)
r.abandoned = abandoned
r.main()
