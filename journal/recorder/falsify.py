"""usage: falsify.py OUT. Alters a clean record of `chaos` in six ways, each of which the judge must reject."""
import json, os, subprocess, sys, tempfile
def alter(kind, x, k):
    if kind == "no cuts" and x["k"] == "cut": return None
    if kind == "a pause that never was" and x["k"] == "end": return dict(k="pause", ns=[5], t0=x["t"] - 20, t=x["t"] - 10)
    if kind == "writes never sent" and x["k"] == "write" and not x.get("first") and k % 20 == 0: return None
    if kind == "a lost write" and x["k"] == "write" and k % 20 == 0: x["rec"]["uplink"] += 1e-6
    if kind == "a late reply" and x["k"] == "poll" and k % 500 == 0: x["t0"] += 10
    if kind == "means off by 2%" and x["k"] == "body":
        a = json.loads(x["body"]); m = a["fields"]["loss"].get("mean", {})
        if "low" in m: m.update({key: v * 1.02 for key, v in m.items()})
        x["body"] = json.dumps(a)
    return x
for kind in "no cuts", "a pause that never was", "writes never sent", "a lost write", "a late reply", "means off by 2%":
    with tempfile.TemporaryDirectory() as d:
        with open(d + "/record.jsonl", "w") as f:
            for k, l in enumerate(open(sys.argv[1] + "/record.jsonl")):
                if x := alter(kind, json.loads(l), k): print(json.dumps(x), file=f)
        p = subprocess.run(["python3", os.path.dirname(__file__) + "/judge.py", d], text=True, capture_output=True)
        print(kind, "->", sorted({l.split("(")[0].strip() for l in p.stdout.splitlines()[1:]}), p.stderr)
