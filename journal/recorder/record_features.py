"""usage: as record.py, with at most 64 routers. Adds clients that ask, withhold, wait for answers, predict, back up and restore."""
import hashlib, json, random, re, subprocess, threading, time
import record as r
from record import DONE, log, nodes, now

# Each filter beside its meaning in Python, where a missing value is NaN or None.
FILTERS = [("", "True"), ("", "True"), ("uplink < 20", "uplink < 20"), ('fw = "f0" and uplink >= 5', "fw == 'f0' and uplink >= 5"), ("not loss > 2%", "loss <= .02"),
    ("fw = other", "fw not in (None, 'f0', 'f1')"), ("fw != f2", "fw not in (None, 'f2')"), ("temp is missing or region in (r0, r1)", "temp != temp or region in ('r0', 'r1')"),
    ("not (temp < 0 or loss < 0.01)", "temp >= 0 and loss >= .01"), ("not (temp < 9 and fw = f0)", "temp >= 9 or fw not in (None, 'f0')"), ("x in (1, 2, 3)", "x in (1, 2, 3)"), ("who in (n1, n2)", "who in ('n1', 'n2')")]
FIGURES = ["count(%s)", "sum(%s)", "mean(%s)", "variance(%s)", "min(%s)", "max(%s)", "median(%s)", "p95(%s)", "p10(%s)", "p99.9(%s)", "trimmed_mean(%s)", "trimmed_mean(%s, 25)"]
NUMBERS = ["uplink", "loss", "temp", "x"]

def amend(text):
    return text.replace('class="region"', 'class="region"\nscore=true') + '''[fields.tag]\ntype="category"\nvalues=["1","2","4","8","16","32","64","128"]\nby=["who"]
[fields.fw]\ntype="category"\nvalues=["f0","f1"]\nopen=true\n[fields.temp]\ntype="number"\npercentiles=[10,90,99.9]\ntrim=10\nby=["region","who"]
[fields.x]\ntype="number"\npercentiles=[25]\ntrim=20\n[fields.y]\ntype="number"\n[models.fit]\ntype="linear"\ntarget="y"\nfeatures=["x","loss","temp"]\n'''
def record(s, plain=r.Node.record):
    rec = plain(s); g = random.Random(str((r.SEED, s.i, s.ver))); x = g.randrange(8)
    rec.update(tag=str(rec["ver"]), x=x, y=round(3 * x - 200 * rec.get("loss", 0) + g.gauss(5, 2), 3), temp=round(g.gauss(8, 15), 1) + 0., fw=g.choice(["f0", "f0", "f1", "f2", "<b>é\"", "u%d" % s.i, "u%d" % s.i, "u%d" % s.i]))
    for k in ("fw", "temp"):
        if g.random() < .08: del rec[k]
    return rec
def ready():
    while not (up := [n for n in nodes if n.ready and not n.paused]): time.sleep(.1)
    return random.choice(up)
def command(n, *words):
    return subprocess.run([*r.enter(n.fd), "timeout", "100", r.BIN, *words], text=True, capture_output=True)
def body(kind, text):
    h = hashlib.md5(text.encode()).hexdigest()[:12]
    if h not in r.BODIES: r.BODIES.add(h); log(kind, h=h, body=text)
    return h

def asker():
    n, (where, meaning) = ready(), random.choice(FILTERS); by = []
    if random.random() < .3: q = "%s %d %s" % (random.choice(["top", "bottom"]), random.choice([1, 5, 50]), random.choice(NUMBERS))
    else: q = ", ".join(["count"] + [f % random.choice(NUMBERS) for f in random.sample(FIGURES, 4)]); by = random.sample(["region", "fw"], random.randrange(3))
    q += " where " * bool(where) + where + " by " * bool(by) + ", ".join(by)
    log("question", q=q, meaning=meaning); t = now(); more = ["--for", "%gs" % (2 * r.E)] * (random.random() < .2)
    p = command(n, "ask", q, "--json", "--mesh", r.OUT + "/mesh.toml", "--data", n.dir, "--http", "%s:%d" % n.http, *more)
    log("asked", n=n.i, t0=t, q=q, code=p.returncode, once=not more, hs=[body("ask", l) for l in p.stdout.splitlines()], err=p.stderr[-200:])
def reader():
    n = ready(); code, text = n.call("GET", "/v1/asks")
    for a in json.loads(text)["asks"][:5] if code == 200 else []: body("ask", json.dumps(a))
    rec = {"x": 3, "loss": .01, "temp": -4}; code, text = n.call("POST", "/v1/models/fit/predict", rec)
    if code == 200: body("prediction", text)
    time.sleep(r.E / 12)
def member():
    n = ready(); hide = random.random() < .35; name = random.choice(["", "home %d" % n.i]); t = now()
    code, text = n.call("GET", "/v1/privacy")
    if code == 200: log("privacy read", n=n.i, t0=t, got=json.loads(text))
    t = now(); code, _ = n.call("PATCH", "/v1/privacy", {"withhold" if hide else "share": ["temp"], "name": name})
    if code >= 0: log("privacy", n=n.i, t0=t, code=code, rec=[hide, name])
    time.sleep(r.E / 6)
def waiter():
    n, last = ready(), 0
    for _ in range(6):
        t = now()
        try: c = n.connect(); c.sock.settimeout(4 * r.E); c.request("GET", "/v1/stats?after=%d" % last); reply = c.getresponse(); text = reply.read().decode(); c.close()
        except (OSError, r.http.client.HTTPException): return time.sleep(.1)
        got = json.loads(text)["epoch"]["id"] if reply.status == 200 else None
        log("after", n=n.i, t0=t, after=last, code=reply.status, got=got)
        if got: last = got; log("poll", n=n.i, t0=t, code=200, ask=None, h=body("body", text))
def start(s, wipe=False, plain=r.Node.start):
    """One start in three is from a backup, restored to an empty folder."""
    if wipe and not s.proc: log("privacy", n=s.i, t0=now(), code=200, rec=[False, ""])
    elif not s.proc and r.os.path.exists(s.dir + "/token") and random.random() < .33:
        copy = "%s.%f" % (s.dir, now()); a = command(s, "backup", copy, "--data", s.dir); r.shutil.rmtree(s.dir); b = command(s, "restore", copy, "--data", s.dir)
        log("restored", n=s.i, code=a.returncode or b.returncode, err=a.stderr + b.stderr)
    plain(s, wipe)
def clients(plain=r.clients):
    def repeat(f):
        while not DONE.wait(.02): f()
    plain()
    for f in [asker] * int(r.os.environ.get("ASKERS", 3)) + [reader, member, waiter, waiter, waiter]: threading.Thread(target=repeat, args=(f,), daemon=True).start()
r.amend, r.Node.record, r.Node.start, r.clients = amend, record, start, clients
r.main()
