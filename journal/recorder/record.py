"""usage: record.py BIN SCENARIO SEED OUT [N [EPOCH]]. Plays faults on real processes in private namespaces, and records every request and reply."""
import ctypes, hashlib, http.client, json, os, random, re, resource, shutil, signal, socket, subprocess, sys, threading, time, traceback
from concurrent.futures import ThreadPoolExecutor
LIBC, NEWNET = ctypes.CDLL(None), 0x40000000
BIN, NAME, SEED, OUT = os.path.abspath(sys.argv[1]), sys.argv[2], int(sys.argv[3]), os.path.abspath(sys.argv[4])
R, now = random.Random(SEED), time.time
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
os.makedirs(OUT)
assert LIBC.unshare(NEWNET) == 0
CORE = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
LOG, LOCK, BODIES, DONE, nodes = open(OUT + "/record.jsonl", "w"), threading.Lock(), set(), threading.Event(), []
CORES = sorted(os.sched_getaffinity(0))

def log(k, **v):
    with LOCK: LOG.write(json.dumps(dict(v, k=k, t=now())) + "\n")
def path(fd): return "/proc/%d/fd/%d" % (os.getpid(), fd)
def enter(fd): return [] if fd == CORE else ["nsenter", "--net=" + path(fd)]
def run(fd, *argv, stdin=None): subprocess.run([*enter(fd), *argv], input=stdin, text=True, check=True, stdout=subprocess.DEVNULL)
def ip(fd, *lines): run(fd, "ip", "-batch", "-", stdin="\n".join(lines) + "\n")
def nft(fd, text): run(fd, "nft", "-f", "-", stdin=text + "\n")
def forward(fd): run(fd, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
def namespace():
    assert LIBC.unshare(NEWNET) == 0
    fd = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    LIBC.setns(CORE, NEWNET)
    return fd
def mac(n): return "02:00:00:00:00:%02x" % n
def addr(i): return "198.18.%d.%d" % (i % 200 + 1, i // 200 + 1)

class Node:
    def __init__(s, fd=CORE, public=None, open=True):
        s.i = len(nodes); nodes.append(s)
        s.fd, s.public, s.open, s.proc, s.paused, s.ready, s.ver = fd, public or addr(s.i), open, None, False, False, 0
        s.dir, s.lock, s.conn, s.http = "%s/n%d" % (OUT, s.i), threading.Lock(), None, ("127.0.0.1", 10000 + s.i)
        s.region = "r%d" % (s.i % REGIONS)
    def record(s):
        s.ver += 1
        r = random.Random(SEED * 10**9 + s.i * 10**5 + s.ver)
        rec = {"uplink": round(r.lognormvariate(3, 1), 3) * (10000 if s.i == 7 else 1), "loss": round(r.uniform(.0001, .05), 5), "region": s.region}
        if r.random() < .1: del rec["loss"]
        if WHO: rec.update(who="n%d" % s.i, ver=2 ** (s.ver % 8))
        return rec
    def connect(s):
        LIBC.setns(s.fd, NEWNET); k = socket.socket(); LIBC.setns(CORE, NEWNET)
        c = http.client.HTTPConnection(*s.http); c.auto_open = 0; c.sock = k
        k.settimeout(2); k.connect(s.http)
        return c
    def call(s, method, url, body=None):
        try:
            head = {} if method == "GET" else {"Authorization": "Bearer " + open(s.dir + "/token").read().strip()}
            c = s.connect()
        except OSError: return -1, ""
        try:
            c.request(method, url, body and json.dumps(body), head); r = c.getresponse()
            return r.status, r.read().decode()
        except (OSError, http.client.HTTPException): return 0, ""
        finally: c.close()
    def start(s, wipe=False):
        if s.proc: return
        with s.lock:
            if wipe: shutil.rmtree(s.dir)
            if not os.path.exists(s.dir):
                s.first = s.record(); log("write", n=s.i, t0=now(), code=200, rec=s.first, first=True)
        log("spawn", n=s.i)
        s.proc = p = subprocess.Popen([*enter(s.fd), BIN, "node", "--mesh", OUT + "/mesh.toml", "--data", s.dir, "--record", json.dumps(s.first), "--http", "%s:%d" % s.http,
            "--listen", (s.public if s.fd == CORE else "") + ":7440"], stdout=subprocess.DEVNULL, stderr=open(s.dir + ".log", "a"), env=dict(os.environ, GOMAXPROCS="1"))
        def up():
            while s.proc is p and not DONE.is_set():
                if s.read() == 200: s.ready = True; return log("up", n=s.i)
                time.sleep(.04)
        threading.Thread(target=up, daemon=True).start()
    def read(s):
        with s.lock:
            t = now(); code, text = s.call("GET", "/v1/record")
            if code > 0: log("read", n=s.i, t0=t, code=code, rec=json.loads(text))
            return code
    def write(s):
        with s.lock:
            rec, t = s.record(), now(); code, _ = s.call("PUT", "/v1/record", rec)
            if code >= 0: log("write", n=s.i, t0=t, code=code, rec=rec)
    def poll(s, epoch=None):
        t = now()
        try:
            s.conn = s.conn or s.connect()
            s.conn.request("GET", "/v1/stats" + ("?epoch=%d" % epoch if epoch else "")); r = s.conn.getresponse(); text = r.read()
        except (OSError, http.client.HTTPException):
            s.conn = None; return
        if r.status != 200: return log("poll", n=s.i, t0=t, code=r.status, ask=epoch, why=json.loads(text).get("reason"))
        h = hashlib.md5(text).hexdigest()[:12]
        if h not in BODIES: BODIES.add(h); log("body", h=h, body=text.decode())
        log("poll", n=s.i, t0=t, code=200, ask=epoch, h=h)

def stop(ns, sig=signal.SIGKILL):
    ns = [n for n in ns if n.proc and not n.paused]
    for n in ns:
        if n.proc.poll() is not None: log("died", n=n.i, code=n.proc.returncode)
        n.ready = False; log("stop", n=n.i, polite=sig != signal.SIGKILL); n.proc.send_signal(sig)
    for n in ns: n.proc.wait(); n.proc = None; log("dead", n=n.i)
    return ns
def pause(ns, epochs):
    ns = [n for n in ns if n.ready and not n.paused]; t = now()
    for n in ns: n.paused = True; n.proc.send_signal(signal.SIGSTOP)
    def resume():
        for n in ns: n.proc.send_signal(signal.SIGCONT); n.paused = False
        log("pause", ns=[n.i for n in ns], t0=t)
    threading.Timer(epochs * E, resume).start()
def cut(ns, epochs, way="both"):
    """Cuts off the homes of ns."""
    ips, name = {n.public for n in ns}, "c%d" % R.getrandbits(40)
    rules = ("ip saddr @s ip daddr != @s drop;" if way != "in" else "") + ("ip saddr != @s ip daddr @s drop;" if way != "out" else "")
    t = now(); nft(CORE, "table ip %s { set s { type ipv4_addr; elements = {%s}; }; chain c { type filter hook prerouting priority -310; %s }; }" % (name, ",".join(ips), rules)); t1 = now()
    def heal():
        t2 = now(); nft(CORE, "delete table ip " + name)
        log("cut", ns=[n.i for n in nodes if n.public in ips], t0=t, t1=t1, t2=t2, way=way)
    threading.Timer(epochs * E, heal).start()
def cli(n, *words):
    t = now(); p = subprocess.run([*enter(n.fd), BIN, *words, "--data", n.dir, "--http", "%s:%d" % n.http], text=True, capture_output=True)
    log("cli", n=n.i, t0=t, words=words, code=p.returncode, out=p.stdout + p.stderr)
def wait(epochs): time.sleep(epochs * E)
def expect(kind, epochs):
    """Every reply of the next epochs must be `whole`, `partition` or `refused`."""
    t = now(); wait(epochs); log("expect", kind=kind, t0=t)
def start(ns, over=0, **kw):
    for n in ns: n.start(**kw); wait(over / len(ns))

def clients():
    def poller(mine):
        while not DONE.is_set():
            t = now()
            for n in mine:
                if n.ready and not n.paused:
                    n.poll()
                    if random.random() < .35: n.poll(int(now() / (E / 2)) - random.randint(1, 3))
            time.sleep(max(0, t + E / (16 if N < 100 else 6) - now()))
    def writer():
        while not DONE.wait(random.expovariate(min(N / 2, 80) / E / 2)):
            n = random.choice(nodes)
            if n.ready: n.read(); n.write()
    def meter():
        last = None
        while not DONE.wait(.5):
            rows = [list(map(int, l.split()[1:9])) for l in open("/proc/stat") if l.split()[0] in ["cpu%d" % c for c in CORES]]
            cur = sum(map(sum, rows)), sum(r[3] + r[4] for r in rows)
            if last: log("cpu", busy=1 - (cur[1] - last[1]) / max(1, cur[0] - last[0]))
            last = cur
    for f in [lambda k=k: poller(nodes[k::6]) for k in range(6)] + [writer, writer, meter]: threading.Thread(target=f, daemon=True).start()

def amend(text): return "min_group = 1\n" + re.sub(r"(?m)^min_group.*\n", "", text)
def build(shape, n, epoch, loss=1):
    """homes: open routers, and masquerading gateways (most run a node) with LANs numbered alike. flat: one namespace, half behind a firewall."""
    global N, E, WHO, REGIONS
    N, E = int(sys.argv[5]) if sys.argv[5:] else n, float(sys.argv[6]) if sys.argv[6:] else epoch
    WHO, REGIONS = N <= 64, 4 if N <= 64 else 16
    ip(CORE, "link set lo up")
    if shape == "flat":
        ip(CORE, "addr add 198.18.0.1/16 dev lo")
        for i in range(N): Node(open=i < 3 or R.random() < .5)
        nft(CORE, "table ip fw { set s { type ipv4_addr; elements = {%s}; }; chain i { type filter hook input priority 0; ip daddr @s udp dport 7440 ct state new drop; }; }" % ",".join(x.public for x in nodes if not x.open))
    else:
        forward(CORE); homes = 0
        while len(nodes) < N:
            fd, a, d = namespace(), addr(homes), "h%d" % homes; homes += 1; first = len(nodes)
            ip(CORE, f"link add name {d} address {mac(200)} type veth peer name wan address {mac(201)} netns {path(fd)}", f"addr add 198.18.0.1/32 dev {d}", f"link set {d} up", f"route add {a} dev {d}", f"neigh add {a} lladdr {mac(201)} dev {d}")
            ip(fd, "link set lo up", "link set wan up", f"addr add {a}/32 dev wan", "route add default via 198.18.0.1 dev wan onlink", f"neigh add 198.18.0.1 lladdr {mac(200)} dev wan")
            k = 0 if homes <= 7 else R.randint(1, 3)
            if not k or R.random() < .8: Node(fd, a)
            if k:
                forward(fd); peers = lambda dev, me: [f"neigh add 192.168.1.{j} lladdr {mac(j)} dev {dev}" for j in range(1, k + 2) if j != me]
                ip(fd, f"link add name lan address {mac(1)} type bridge", "addr add 192.168.1.1/24 dev lan", "link set lan up", *peers("lan", 1))
                nft(fd, 'table ip nat { chain o { type nat hook postrouting priority 100; oifname "wan" ip saddr 192.168.1.0/24 masquerade %s; }; }' % ("random" if len(nodes) > first else ""))
                for j in range(2, 2 + min(k, N - len(nodes))):
                    h = namespace()
                    ip(fd, f"link add name l{j} type veth peer name wan address {mac(j)} netns {path(h)}", f"link set l{j} master lan up")
                    ip(h, "link set lo up", "link set wan up", f"addr add 192.168.1.{j}/24 dev wan", "route add default via 192.168.1.1", *peers("wan", j))
                    Node(h, a, open=False)
            for x in nodes[first:]: x.region = "r%d" % (homes % REGIONS)
    nft(CORE, "table ip loss { chain c { type filter hook prerouting priority -320; meta l4proto udp numgen random mod 1000 < %d drop; }; }" % (10 * float(os.environ.get("LOSS", loss))))
    run(CORE, BIN, "init", "--name", "w", "--epoch", "%gs" % E, "--contacts", ",".join(x.public + ":7440" for x in nodes[:3]), "--mesh", OUT + "/mesh.toml", "--signing-key", OUT + "/signing.key")
    text = re.split(r"^\[", open(OUT + "/mesh.toml").read(), flags=re.M)[0]
    text += '[fields.uplink]\ntype="number"\nmin=0\n[fields.loss]\ntype="number"\nmin=0\nmax=1\n[fields.region]\ntype="category"\nvalues=%s\n' % json.dumps(["r%d" % i for i in range(REGIONS)])
    text += '[models.m]\ntype="naive_bayes"\nclass="region"\nbins={uplink=[5,20,50]}\n'
    if WHO: text += '[fields.who]\ntype="category"\nvalues=%s\n[fields.ver]\ntype="number"\nmin=0\nby=["who"]\n' % json.dumps(["n%d" % i for i in range(N)])
    open(OUT + "/mesh.toml", "w").write(amend(text))
    log("mesh", N=N, E=E, name=NAME, seed=SEED, bin=BIN, cores=len(CORES), public=[x.public for x in nodes], open=[x.open for x in nodes])
    clients()
def launch(over=.3, *found):
    start(nodes[:3])
    while not nodes[0].ready: time.sleep(.05)
    cli(nodes[0], "found", *found); start(R.sample(nodes[3:], N - 3), over); wait(4)
def region(k): return [n for n in nodes if n.region == "r%d" % k]

def chaos(shape="homes"):
    build(shape, 36, 6); launch(); down = []
    for _ in range(int(os.environ.get("STEPS", 24))):
        up = [n for n in nodes if n.ready and not n.paused]; some = R.sample(up, R.choice([1, 1, 2, 4]))
        what = R.choice(["kill", "term", "bounce", "write-kill", "wipe", "pause", "pause", "blackout", "blackout", "cut", "back", "back"])
        if what == "back" or len(down) > N // 4: start(down); down = []
        elif what == "kill": down += stop([n for n in some if n.i])
        elif what == "term": down += stop([n for n in some if n.i], signal.SIGTERM)
        elif what == "bounce": start(stop(some, R.choice([signal.SIGKILL, signal.SIGTERM])))
        elif what == "wipe": start(stop(some[:1]), wipe=True)
        elif what == "write-kill":
            for n in some: n.write(); threading.Thread(target=n.write).start(); time.sleep(R.random() * .004); start(stop([n]))
        elif what == "pause": pause(some, R.choice([.05, .15, .22, .3, .6, 1.5]))
        elif what == "blackout": d = R.choice([.1, .3, .4, .7, 1.3]); cut([R.choice(nodes[3:7] + some)], d, R.choice(["both", "both", "in", "out"])); wait(d)
        else: d = R.choice([.2, .6, 2, 3.5]); cut(region(R.randrange(REGIONS)), d, R.choice(["both", "both", "in", "out"])); wait(d * R.choice([.5, 1]))
        wait(R.uniform(.2, 1.4))
    wait(2); start(down); wait(4.5); expect("whole", 1)
def chaos_flat(): chaos("flat")
def label():
    build("homes", 40, 5); first = nodes[:12]
    start(first); expect("refused", 2.5)
    cli(nodes[1], "found", "--expect", str(N)); wait(2.5); expect("partition", 1.5); cli(nodes[2], "found")
    start(nodes[12:], .3); wait(4); expect("whole", 1)
    gone = stop(R.sample(nodes[3:], N // 8)); wait(2); expect("partition", 1 + R.random())
    op = R.choice([n for n in nodes if n.proc]); cli(op, "accept-losses")
    if SEED % 2: start(stop([op])); wait(2)
    wait(2); expect("whole", 2)
    more = stop(R.sample([n for n in nodes[3:] if n.proc], N // 10)); wait(2); expect("partition", 2)
    everyone = stop(nodes); wait(.5); start(R.sample(everyone, len(everyone)), .3); expect("partition", 4)
    start(more); wait(4); expect("whole", 1); start(gone); wait(3)
    hubs = stop(nodes[:3]); cut(hubs, 3); start(hubs, wipe=True); wait(3); wait(5); expect("whole", 1)
def blackouts():
    build("homes", 30, 6); launch()
    for _ in range(14):
        d = R.uniform(.26, 1.2); cut([R.choice(nodes[:7])], d, R.choice(["both", "both", "in", "out"])); wait(d + R.uniform(.6, 1.6))
    wait(3.5); expect("whole", 1)
def outages(shape="flat"):
    build(shape, 300, 12); launch(1.5)
    down = stop(R.sample(nodes[3:], N // 10)); wait(2); expect("partition", .5 + R.random() / 2); start(down, .5); wait(2.5)
    cut([R.choice(nodes[3:7])], .5); wait(1 + R.random() / 2)
    cut(region(R.randrange(REGIONS)), 3.5); wait(6 + R.random() / 2)
    reboots()
def wave(): build("flat", 300, 12); launch(1.5); reboots()
def reboots():
    wave = R.sample(nodes, N // 4)
    for k in range(10): part = stop(wave[k::10]); wait(.1); start(part, .05)
    wait(4); expect("whole", .5)
def outages_homes(): outages("homes")
def stalls():
    build("flat", 200, 10); launch(1)
    for _ in range(10):
        if R.random() < .3:
            t = now(); hogs = [subprocess.Popen(["timeout", str(E), "sh", "-c", "while :; do :; done"]) for _ in range(4 * len(CORES))]
            for h in hogs: h.wait()
            log("hogs", t0=t)
        else: d = R.choice([.03, .06, .1, .2]); pause(R.choice([nodes, nodes[::2], nodes[1::4]]), d); wait(d)
        wait(R.uniform(.3, 1.5))
    wait(3.5); expect("whole", 1)
def calm(): build("flat", 60, 8); launch(); wait(7)
def launches():
    build("homes", 30, 5); start(R.sample(nodes, N), R.random()); wait(.1 + R.random()); cli(R.choice(nodes[:3]), "found"); wait(4); expect("whole", 1)

def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try: globals()[NAME](); [n.read() for n in nodes if n.ready]
    except Exception: traceback.print_exc()
    finally:
        log("end"); DONE.set()
        for n in nodes: n.paused = False
        stop(nodes)
        with LOCK: LOG.flush(); os._exit(0)
if __name__ == "__main__": main()
