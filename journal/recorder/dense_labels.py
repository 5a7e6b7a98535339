"""usage: dense_labels.py LAB FIRST COUNT FOLDER. Plays dense histories of the label on 4 to 10 routers, and keeps the files of those that fail."""
import json, os, random, subprocess, sys
from concurrent.futures import ThreadPoolExecutor


def draw(seed):
    r = random.Random(seed)
    nodes, at, events = r.randint(4, 10), 0, []

    def add(do, who, after=0, **more):
        more = {k.rstrip("_"): round(v, 3) for k, v in more.items()}
        events.append(dict(at=round(at + after, 3), do=do, nodes=str(who), **more))

    for _ in range(r.randint(4, 9)):
        at += r.choice([r.uniform(0, .3), r.uniform(0, 1), r.uniform(1, 3)])
        one, some = r.randrange(nodes), "0-%d" % r.randrange(1, nodes - 1)
        kind = r.choice(["word"] * 4 + ["cut", "cut", "word in a cut", "kill", "restart", "polite", "polite twice", "late line", "power cut", "join", "refusal"])
        if kind == "word":
            add("accept_losses", one)
        elif kind in ("cut", "word in a cut"):
            length = r.uniform(.3, 6)
            add("partition", r.choice([one, some]), for_=length)
            if kind != "cut":
                add("accept_losses", r.choice([one, 0]), r.uniform(0, length + .5))
        elif kind == "kill":
            add("kill", "random:1")
        elif kind == "restart":
            add("restart", r.choice([one, some]), for_=r.uniform(.01, 4))
        elif kind in ("polite", "polite twice", "late line"):
            off = r.choice([.01, r.uniform(0, 3)])
            add("restart_politely", one, for_=off)
            if kind == "late line":
                add("partition", one, off / 2, for_=off / 2 + r.uniform(.1, 2))
            if kind != "polite":
                add(r.choice(["restart", "restart_politely"]), one, off + r.uniform(.01, 2.5), for_=r.uniform(2, 6))
        elif kind == "power cut":
            add("restart", "random:100%", for_=r.uniform(.05, 1), spread=r.choice([0, .2, 2]))
        elif kind == "join":
            add("join", "random:%d" % r.randint(1, 4))
        else:
            for i in range(r.randint(1, 3)):
                add("revise", one, -at % .5 + .473 + i / 2, value=0)
    events.sort(key=lambda e: e["at"])
    end = max(e["at"] + e.get("for", 0) + e.get("spread", 0) for e in events)
    return dict(name="dense", seed=seed, nodes=nodes, epochs=int(end) + 5, turn=r.choice([0, 0, 4]), events=events,
                records=dict(uplink=dict(dist="lognormal", median=18)), network=dict(loss=r.choice([0, .019]), delay_ms=20, jitter_ms=20))


def play(seed):
    path = os.path.join(folder, "%d.json" % seed)
    with open(path, "w") as f:
        json.dump(draw(seed), f)
    done = subprocess.run([lab, "sim", path, "--cores", "1", "--json"], capture_output=True, text=True)
    report = json.loads(done.stdout or "{}")
    if done.returncode == 0:
        os.remove(path)
    else:
        print(seed, str((report.get("findings") or [done.stderr])[0])[:330], flush=True)
    return done.returncode != 0


lab, first, count, folder = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
os.makedirs(folder, exist_ok=True)
with ThreadPoolExecutor(12) as pool:
    print(sum(pool.map(play, range(first, first + count))), "of", count, "failed")
