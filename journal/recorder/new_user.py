"""usage: unshare -n python3 new_user.py BIN CHECKOUT OUT. Follows the guides, then times each command and call on the smallest and the largest mesh file."""
import http.client, json, os, random, re, subprocess, sys, time
BIN, REPO, OUT = map(os.path.abspath, sys.argv[1:4]); R, procs = random.Random(18010), []
os.environ["PATH"] = os.path.dirname(BIN) + ":" + os.environ["PATH"]; os.system("ip link set lo up")
def sh(line, show=1500):
    t = time.time(); p = subprocess.run(["timeout", "90", "sh", "-c", line], text=True, capture_output=True); out = p.stdout + p.stderr
    print("%7.0f ms %8d B  exit %d  %s" % (1000 * (time.time() - t), len(out), p.returncode, line[:150]), *["\n" + out[:show or 200]] * bool(show or p.returncode), flush=True)
def call(method, url, body=None):
    took = []
    for _ in range(5):
        c = http.client.HTTPConnection("127.0.0.1", 7441); t = time.time()
        c.request(method, url, body, {"Authorization": "Bearer " + open("tidepool-data/token").read().strip()}); r = c.getresponse(); size = len(r.read()); took.append(1000 * (time.time() - t))
    print("%7.1f ms %8d B  %d  %s %s (worst %.0f)" % (sorted(took)[2], size, r.status, method, url, max(took)), flush=True)
def stop():
    while procs: p = procs.pop(); p.kill(); p.wait()
def mesh(name, fields, records, epoch=4):
    stop(); os.makedirs(OUT + "/" + name); os.chdir(OUT + "/" + name); print("==", name); sh("tidepool init --name m --epoch %ds" % epoch, 0)
    head = re.split(r"(?m)^\[", open("mesh.toml").read())[0]; open("mesh.toml", "w").write(head + fields)
    for i, rec in enumerate(records):
        more = ["--data", "n%d" % i, "--http", "127.0.0.1:%d" % (9000 + i), "--join", "127.0.0.1:8000"] if i else ["--data", "tidepool-data"]
        procs.append(subprocess.Popen([BIN, "node", "--listen", "127.0.0.1:%d" % (8000 + i), "--record", json.dumps(rec), *more], stdout=subprocess.DEVNULL, stderr=open("%d.log" % i, "w"), env=dict(os.environ, GOMAXPROCS="1")))
    time.sleep(3 * epoch); assert procs[0].poll() is None, open("0.log").read()
def number(name, more=""): return '[fields.%s]\ntype="number"\n%s\n' % (name, more)
def category(name, values, more=""): return '[fields.%s]\ntype="category"\nvalues=%s\n%s\n' % (name, json.dumps(values), more)
MODELS = '[models.c]\ntype="naive_bayes"\nclass="region"\nscore=true\nbins={uplink_mbps=[10,20,50]}\n[models.l]\ntype="linear"\ntarget="uplink_mbps"\nfeatures=["loss"]\n'
def timings(models):
    for c in ["stats", "stats --all", "stats --json", "status", "history", "gossip", "record show", "record fields", "record set uplink_mbps=3", "privacy", "privacy name x", "revision show", "revision preview mesh.toml", "key list", "backup copy", "restore copy --data back", "ask --sign count", "ask --list", "ask count", "accept-losses --force"] + ["classify --model c", "model score c", "model export c", "model export l"] * models: sh("tidepool " + c, 0)
    for u in ["/", "/metrics"] + ["/v1/" + u for u in "stats ranks history losses questions record status asks gossip revision privacy".split()]: call("GET", u)
    call("PATCH", "/v1/record", '{"uplink_mbps": 4}')
    if models: call("POST", "/v1/models/c/predict", '{"uplink_mbps": 4}'); call("POST", "/v1/models/l/predict", '{"loss": 0.1}')
def incident(i):
    bad = i < 22 and i % 3 == 0
    return dict(firmware="24.10.1" if i < 22 else "23.05.5" if i < 59 else "<b>", model=["wr841", "archer", "x86"][i % 3], region=["north", "south"][i % 2], uplink_mbps=R.uniform(4, 9) if bad else R.uniform(15, 90), loss=R.uniform(.05, .07) if bad else R.uniform(0, .01))
try:
    mesh("guides", number("uplink_mbps") + number("loss", "min=0\nmax=1") + category("firmware", ["23.05.5"], "open=true") + category("model", ["wr841", "archer", "x86"]) + category("region", ["north", "south"]) + MODELS, map(incident, range(60)))
    for c in ['privacy name "Mill Lane"', "stats", "ask 'count by firmware'", """ask 'count, mean(loss), p95(uplink_mbps) where firmware = "24.10.1" and uplink_mbps < 20 by model, region'""", """ask --sign 'top 3 loss where model = "wr841"' | tidepool ask --signed -""", "ask 'mean(los)'", "ask 'top 51 loss'", "ask 'count by loss'", "ask 'count where region = nort'", "ask --sign count | sed s/count/Count/ | tr A B | tidepool ask --signed -", "privacy withhold loss", "privacy", "ask 'count, count(loss)'", "model score c", "model score l", "model export l", "classify --model c uplink_mbps=5", "backup b", "restore b"]: sh("tidepool " + c)
    sh("for i in 1 2 3 4 5; do tidepool ask \"count where loss < 0.$i\" --for 6s 2>&1 | tail -1 & done; wait")
    stop(); open("main.go", "w").write(open(REPO + "/docs/embedding.md").read().split("```go\n")[1].split("```")[0])
    sh("rm -r tidepool-data; go mod init outside; go mod edit -require tidepool.example/tidepool@v0.0.0 -replace tidepool.example/tidepool=%s; go run ." % REPO); sh("cp %s/go.sum . && go run -mod=mod ." % REPO)
    mesh("smallest", number("uplink_mbps"), [{"uplink_mbps": i} for i in range(12)]); timings(False)
    extra = ["f%d" % i for i in range(8)]; names = ["uplink_mbps", "loss"] + extra
    mesh("largest", category("region", ["district-%d" % i for i in range(400)]) + "".join(number(k, 'by=["region"]\npercentiles=[10,99]\ntrim=5') for k in names) + "".join(number("g%d" % i) for i in range(300)) + MODELS,
        [dict({k: R.random() for k in names + ["g%d" % j for j in range(300)]}, region="district-%d" % (i % 4)) for i in range(12)], 16); timings(True)
finally: stop()
