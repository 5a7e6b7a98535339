"""usage: as record.py. Adds sites behind few paths, lossy lines, short stalls, buildings that drop, abandoned writes and power cuts. TURN in the environment sets the mesh's turn."""
import json, os, re, subprocess, time
import record as r
from record import CORE, R, build, cli, cut, expect, launch, log, nft, nodes, now, pause, start, stop, wait

def amend(text, plain=r.amend): return ("turn = %s\n" % os.environ["TURN"] if "TURN" in os.environ else "") + plain(text)
def blur(ns, since):
    """The judge takes a cut of no length for leave to count ns or not."""
    log("cut", ns=[n.i for n in ns], t0=since, t1=since, t2=since, way="blur")
def addresses(ns): return "{%s}" % ",".join(n.public for n in ns)
def rounds(usual): return range(int(os.environ.get("STEPS", usual)))
def crossed():
    text = subprocess.run(["nft", "list", "table", "ip", "site"], text=True, capture_output=True).stdout
    return all(map(int, re.findall(r"packets (\d+)", text)))

def site():
    """A site keeps one path. In some rounds the others fail one way only, or all of it but one router stall. Odd seeds keep the firewalls."""
    build("flat", 20, 6)
    if r.SEED % 2 == 0: nft(CORE, "delete table ip fw")
    launch()
    for _ in rounds(6):
        near, far = R.sample([n for n in nodes if n.open], 2)
        ns = [far] + R.sample([n for n in nodes if n not in (near, far)], R.choice([1, 3, r.N * 3 // 10 - 1, r.N * 3 // 10 - 1]))
        way, s, t = R.choice(["both", "both", "in", "out"]), addresses(ns), now()
        rules = "".join("ip saddr %s ip daddr %s counter accept;" % (a.public, b.public) for a, b in ((near, far), (far, near)))
        rules += (f"ip saddr {s} ip daddr != {s} drop;" if way != "in" else "") + (f"ip saddr != {s} ip daddr {s} drop;" if way != "out" else "")
        nft(CORE, "table ip site { chain c { type filter hook prerouting priority -310; %s }; }" % rules)
        end, stalls = t + r.E * R.uniform(3, 4), R.random() < .4
        if len(ns) * (r.N - len(ns)) > 100:
            while now() < end and not crossed(): time.sleep(.1)
            blur(ns, t)
        while now() < end:
            if stalls: pause(R.sample(ns, len(ns) - 1), 1 / 45)
            wait(R.uniform(.3, .7))
        nft(CORE, "delete table ip site"); log("site", ns=[n.i for n in ns], near=near.i, way=way, stalls=stalls, t0=t); wait(R.uniform(2.5, 3))
    wait(2); expect("whole", 1)
def lossy():
    """Three lines lose 45 or 55%, which is no blur, or 85%, which is. In half of the rounds a fifth of the others crash meanwhile."""
    build("flat", 30, 8); launch()
    for _ in rounds(6):
        ns, loss, t, down = R.sample(nodes[3:], 3), R.choice([45, 55, 55, 85]), now(), []
        rules = "".join("ip %s %s numgen random mod 100 < %d drop;" % (end, addresses(ns), loss) for end in ("saddr", "daddr"))
        nft(CORE, "table ip lines { chain c { type filter hook prerouting priority -310; %s }; }" % rules); wait(R.uniform(1, 2))
        if R.random() < .5: down = stop(R.sample([n for n in nodes[3:] if n not in ns], r.N // 5))
        wait(2.5); nft(CORE, "delete table ip lines"); log("lossy", ns=[n.i for n in ns], loss=loss, t0=t)
        if loss > 60: blur(ns, t)
        start(down); wait(1.5)
    wait(3); expect("whole", 1)
def short_stalls():
    build("flat", 60, 8); launch(1)
    for _ in rounds(50):
        d = R.choice([1 / 60, 1 / 45, 1 / 30, 1 / 16, 1 / 8]); pause(R.sample(nodes, int(r.N * R.choice([.1, .3, .5, .9]))), d); wait(d + R.uniform(.1, 1))
    wait(3.5); expect("whole", 1)
def buildings():
    """Two to six routers drop together, which calls for a sounding. In every seventh round two fifths are cut off for long."""
    build("flat", 64, 8); nft(CORE, "delete table ip fw"); launch(1)
    for k in rounds(14):
        size, d = (r.N * 2 // 5 + 1, 3.5) if k % 7 == 6 else (R.randint(2, 6), R.uniform(.12, .7))
        cut(R.sample(nodes, size), d, R.choice(["both", "both", "in", "out"])); wait(d + R.uniform(1, 1.6))
    wait(3.5); expect("whole", 1)
def abandon(n):
    """A paused router is sent a write that is given up, and then another on an older connection."""
    head = {"Authorization": "Bearer " + open(n.dir + "/token").read().strip()}
    with n.lock:
        older = n.connect(); older.request("GET", "/v1/record"); older.getresponse().read(); older.sock.settimeout(2 * r.E)
        pause([n], R.choice([.05, .15, .4])); time.sleep(.05)
        first, rec, t = n.connect(), n.record(), now(); first.request("PUT", "/v1/record", json.dumps(rec), head); first.close(); log("write", n=n.i, t0=t, code=0, rec=rec)
        rec, t = n.record(), now(); older.request("PUT", "/v1/record", json.dumps(rec), head); log("write", n=n.i, t0=t, code=older.getresponse().status, rec=rec); older.close()
        time.sleep(.15)
    n.read()
def abandons():
    build("homes", 16, 6); launch()
    for _ in rounds(60): abandon(R.choice(nodes)); wait(R.uniform(.1, .6))
    wait(3.5); expect("whole", 1)

def await_answer(kind, least=0):
    """Returns as soon as one of a few routers serves that label and count."""
    end, some = now() + 4 * r.E, R.sample([n for n in nodes if n.ready], 4)
    while now() < end:
        for code, text in (n.call("GET", "/v1/stats") for n in some):
            if code == 200 and (a := json.loads(text))["scope"]["kind"] == kind and a["count"]["high"] >= least: return log("seen", kind=kind)
        time.sleep(.03)
    expect(kind, .5)
def power_cycle(after, kind, lost=()):
    wait(after); back = [n for n in stop(nodes) if n not in lost]; wait(R.uniform(.1, .4)); start(R.sample(back, len(back)), .5)
    grace = 2 * (kind == "whole")  # an epoch that began amid the starts is rightly short
    wait(grace); expect(kind, 3 - grace)
def power_cuts():
    """All are killed just after a fall, a word, a return and a growth. Only the last leaves time for every disk to be written."""
    build("flat", 136, 12); launch(.7); soon = lambda: R.choice([0, 0, 1 / 32, 1 / 10])
    gone = stop(R.sample(nodes[3:], r.N // 10)); await_answer("partition"); power_cycle(soon(), "partition")
    cli(R.choice([n for n in nodes if n.ready]), "accept-losses")
    if r.SEED % 2: await_answer("whole")
    back = stop(nodes); wait(.2); start(R.sample(back, len(back)), .5); wait(2.5); expect("whole", 1)
    more = stop(R.sample([n for n in nodes[3:] if n.proc], r.N // 12)); await_answer("partition"); power_cycle(0, "partition")
    start(more); await_answer("whole"); power_cycle(soon(), "whole")
    start(gone); await_answer("whole", r.N); power_cycle(.3, "partition", gone)

r.amend = amend
vars(r).update(site=site, lossy=lossy, short_stalls=short_stalls, buildings=buildings, abandons=abandons, power_cuts=power_cuts)
r.main()
