"""usage: judge.py OUT [-v]. Checks a record against the promises. Upper-case findings break one; lower-case ones are for reading."""
import bisect, json, sys
from collections import Counter, defaultdict
ev = defaultdict(list)
for l in open(sys.argv[1] + "/record.jsonl"):
    try: x = json.loads(l)
    except ValueError: break
    ev["life" if x["k"] in ("spawn", "up", "stop", "dead") else x["k"]].append(x)
M = ev["mesh"][0]; N, E, T0, INF = M["N"], M["E"], M["t"], 1e18; B = E / 30
found, tally = defaultdict(list), Counter()
def find(kind, *w): found[kind].append(" ".join(map(str, w)))
def at(t): return "%.2f" % (t - T0)
lives, writes = defaultdict(list), defaultdict(list)
for x in ev["life"]:
    if x["k"] == "spawn": lives[x["n"]].append(dict(up=INF, stop=INF, dead=INF))
    lives[x["n"]][-1][x["k"]] = x["t"]
for x in ev["died"]: find("DIED", x)
for x in ev["write"]: writes[x["n"]].append(x); tally["writes %d" % x["code"]] += not x.get("first")
def held(n, a, b):
    out = []
    for w in writes[n]:
        if w["t0"] > b: break
        if w["code"] == 200 and w["t"] <= a: out = []
        if w["code"] in (200, 0, 504): out.append(w["rec"])
    return out
for x in ev["read"]:
    tally["reads"] += 1
    if x["rec"] not in held(x["n"], x["t0"], x["t"]): find("LOST WRITE", at(x["t"]), x)
bodies = {x["h"]: json.loads(x["body"]) for x in ev["body"]}
def span(i): return (i - 2) * E / 2, i * E / 2
def overlap(a, b, s, e): return min(b, e) - max(a, s)
for c in ev["cut"]: c["ns"] = frozenset(c["ns"])
memo = {}
def cover(i, r):
    """Who must, and who may, be in epoch i as seen from router r, or from the majority if r is None."""
    s, e = span(i); cuts = [c for c in ev["cut"] if overlap(c["t0"], c["t"] + E / 4, s - B, e + B) > 0]
    key = i, tuple(r in c["ns"] for c in cuts)
    if key not in memo:
        must = {n for n in range(N) if any(l["up"] <= s - B and l["stop"] >= e + B for l in lives[n])}
        may = {n for n in range(N) if any(l["spawn"] <= s + B and l["dead"] >= e - B for l in lives[n])}
        if s < FOUNDED + E / 4: must = set()
        for p in ev["pause"]:
            if overlap(p["t0"], p["t"], s - B, e + B) > 0: must -= set(p["ns"])
            if p["t"] - p["t0"] > E / 4 + .02 and overlap(p["t0"], p["t"], s, e) > B + .02: may -= set(p["ns"])
        for c in cuts:
            far = set(range(N)) - c["ns"] if r in c["ns"] else c["ns"]
            must -= far | {n for n in range(N) if n in c["ns"] and any(c["t0"] - E / 6 < l["spawn"] < c["t"] for l in lives[n])}
            if r in c["ns"] and (not any(M["open"][n] for n in c["ns"] & must) or any(c["t0"] - E / 6 < l["spawn"] < c["t"] for n in c["ns"] for l in lives[n])): must = set()
            if c["t2"] - c["t1"] > E / 4 and overlap(c["t1"], c["t2"], s, e) > B: may -= far
        memo[key] = frozenset(must), frozenset(may)
    return memo[key]
FOUNDED = min([x["t"] for x in ev["cli"] if x["words"][0] == "found" and x["code"] == 0] + [INF])
def sums(a):
    f = a["fields"]; yield "count", a["count"], lambda r: 1
    for k in ("uplink", "loss", "ver"):
        if k in f: yield k + ".count", f[k]["count"], lambda r, k=k: k in r; yield k + ".sum", f[k].get("sum", {}), lambda r, k=k: r.get(k, 0)
    for k in ("region", "who"):
        for v, x in f.get(k, {}).get("counts", {}).items(): yield v, x, lambda r, k=k, v=v: r[k] == v
    for v, x in f.get("ver", {}).get("by", {}).get("who", {}).items(): yield "ver." + v, x.get("sum", {}), lambda r, v=v: r["ver"] * (r["who"] == v)
    m = a["models"]["m"]
    for v, x in m["class_counts"].items(): yield "class." + v, x, lambda r, v=v: r["region"] == v
    for v, xs in m["feature_counts"]["uplink"].items():
        for j, x in enumerate(xs): yield "bin.%s.%d" % (v, j), x, lambda r, v=v, j=j: r["region"] == v and bisect.bisect_right([5, 20, 50], r["uplink"]) == j
def misses(x, lo, hi): return "low" in x and (x["low"] > hi + 1e-9 * abs(hi) + 1e-15 or x["high"] < lo - 1e-9 * abs(lo) - 1e-15)
def who(a):
    c = a["fields"].get("who", {}).get("counts", {})
    return {int(v[1:]) for v, x in c.items() if x.get("low", 0) > 0}, {int(v[1:]) for v, x in c.items() if x.get("high", 1) < 1}
checked = {}
def check(h, must, may):
    if (h, must, may) in checked: return checked[h, must, may]
    bad = checked[h, must, may] = []; a = bodies[h]; s, e = span(a["epoch"]["id"]); inn, out = who(a); f = a["fields"]
    if inn - may: bad.append("counted %s" % sorted(inn - may))
    if out & must: bad.append("left out %s" % sorted(out & must))
    must, may = (must | inn) - out, (may | inn) - out
    if a["count"]["low"] > len(may) - 1: must = may
    if a["count"]["high"] < len(must) + 1: may = must
    recs = {n: held(n, e - B, e + B) for n in may}
    for p in ev["pause"]:
        if overlap(p["t0"], p["t"], e - B, e + B) > 0: recs.update({n: held(n, min(p["t0"], e - B), e + B) for n in may & set(p["ns"])})
    for n in may:
        x = f.get("ver", {}).get("by", {}).get("who", {}).get("n%d" % n, {}).get("sum", {})
        recs[n] = [r for r in recs[n] if not misses(x, r.get("ver", 0), r.get("ver", 0))] or recs[n]
    for name, x, g in sums(a):
        vs = [[g(r) for r in rs] + [0] * (n not in must or not rs) for n, rs in recs.items()]; lo, hi = sum(map(min, vs)), sum(map(max, vs))
        if misses(x, lo, hi): bad.append("%s %g..%g, truly %g..%g" % (name, x["low"], x["high"], lo, hi))
    ratios = [("count", a["count"], .05, None)]
    for k in ("uplink", "loss"):
        vs = [[r.get(k) for r in rs] for rs in recs.values()]; vs = [v for v in vs if set(v) - {None}]; mean = var = None
        if must == may and vs and all(None not in v for v in vs):
            mean = [sum(map(g, vs)) / len(vs) for g in (min, max)]; sq = [sum(g(v) ** 2 for v in vs) / len(vs) for g in (min, max)]
            var = sq[0] * (1 - 1e-12) - mean[1] ** 2, sq[1] * (1 + 1e-12) - mean[0] ** 2; tally["means checked"] += 1
        ratios += [(k + ".mean", f[k].get("mean", {}), .01, mean), (k + ".variance", f[k].get("variance", {}), .05, var)]
    for v, x in f["region"].get("fractions", {}).items():
        ratios.append((v + ".fraction", x, .01, may and must == may and [sum(rs[0]["region"] == v for rs in recs.values() if rs) / len(may)] * 2))
    for name, x, tol, truth in ratios:
        if truth and misses(x, *truth): bad.append("%s %s, truly %s" % (name, x, truth))
        if "low" in x and x["high"] - x["low"] >= 1e-9 and any(abs(x["value"] - p) > tol * abs(p) * 1.000001 for p in (x["low"], x["high"])): bad.append("%s too wide: %s" % (name, x))
    return bad
def full(a): f = a["fields"]; return all("status" not in x for x in [f["uplink"].get("mean", {}), f["loss"].get("mean", {}), *f["region"].get("fractions", {}).values()])
served, why = defaultdict(dict), Counter()
for p in ev["poll"]:
    tally["polls"] += 1; a = bodies.get(p.get("h"))
    if not p["ask"]:
        for x in ev["expect"]:
            got = a["scope"]["kind"] if a else "refused"
            if x["t0"] < p["t0"] and p["t"] < x["t"]: x.setdefault("got", Counter())[got + (" %g of %s" % (a["count"]["value"], a["scope"].get("usual_count")) if a and got != x["kind"] else "")] += 1
        if not a: why[(p["why"] or "")[:50]] += 1
    if not a: continue
    i = a["epoch"]["id"]; served[i, p["n"]].setdefault(p["h"], p["t"])
    if p["ask"] not in (None, i) or p["t"] < span(i)[1] - B or not p["ask"] and p["t0"] > span(i)[1] + E + B: find("WRONG EPOCH", p)
for x in ev["expect"]:
    got = x.get("got", {}); tally["labels expected"] += 1
    if set(got) - {x["kind"], "refused"}: find("LABEL", at(x["t0"]), at(x["t"]), "expected", x["kind"], dict(got))
    elif x["kind"] not in got: find("SILENT", at(x["t0"]), at(x["t"]), dict(got))
wrong, sides, last = defaultdict(list), defaultdict(dict), {}
words = [x["t"] for x in ev["cli"] if x["words"][0] == "accept-losses"]
for (i, n), hs in sorted(served.items()):
    s, e = span(i); tally["answers"] += 1
    if len({bodies[h]["scope"]["side"] for h in hs}) > 1 and not any(min(hs.values()) < l["spawn"] < max(hs.values()) for l in lives[n]):
        wrong["SIDE CHANGED", i, str([(bodies[h]["scope"]["side"], bodies[h]["count"]["value"]) for h in hs])].append(n)
    for h, t in hs.items():
        a = bodies[h]; sides[i].setdefault(a["scope"]["side"], {})[h] = a; ran = any(l["up"] <= s - B and l["dead"] >= t for l in lives[n]) and n in cover(i, n)[0]
        views = [n] if ran else [n, None] + [min(c["ns"]) for c in ev["cut"]]
        if a.get("covers_this_router") is False:
            tally["covers_this_router false"] += 1; views = [None]
            if n in who(a)[0]: wrong["FLAGGED YET COUNTED", i, ""].append(n)
            if not any(n in c["ns"] and overlap(c["t0"], c["t"] + E / 4, s - B, t) > 0 for c in ev["cut"] + ev["pause"]): wrong["flagged without a cut", i, ""].append(n)
        elif ran and not any(n in c["ns"] and c["t2"] - c["t1"] > E / 4 and overlap(c["t1"], c["t2"], s, e) > B for c in ev["cut"]): views = [n, None]
        elif n in who(a)[1] and ran: tally["own answers that omit the router"] += 1
        if any(n in c["ns"] and c["t1"] < e - B and t < c["t2"] and c["t2"] - c["t1"] > E / 4 and a["count"]["low"] > len(c["ns"]) for c in ev["cut"]): wrong["SERVED FROM BEYOND A CUT", i, ""].append(n)
        if all(check(h, *cover(i, v)) for v in views):
            wrong["WRONG ANSWER", i, "%s %s %s: %s" % (h, a["count"], a["scope"]["kind"], "; ".join(min((check(h, *cover(i, v)) for v in views), key=lambda b: len(str(b)))[:3]))].append(n)
        c, kind = a["count"], a["scope"]["kind"]
        if a["scope"].get("usual_count", 0) > N * 1.01: wrong["usual count too high", i, a["scope"]["usual_count"]].append(n)
        if n in last and kind == "whole":
            j, was = last[n]; gone = was["low"] - c["high"] - sum(x["k"] == "stop" and x["polite"] and span(j)[1] - B < x["t"] < t for x in ev["life"])
            if gone >= max(3, .02 * was["high"]) and not any(span(j)[1] < w < t for w in words): wrong["FALL UNLABELED", i, "%g at %s to %g" % (was["value"], at(span(j)[1]), c["value"])].append(n)
        if kind == "partition" and c["low"] > N - 1: wrong["complete but partition", i, json.dumps(a["scope"])].append(n)
    last[n] = i, c
for i, d in sides.items():
    for side, hs in d.items():
        if any(who(a)[0] & who(b)[1] or a["count"]["low"] > b["count"]["high"] for a in hs.values() for b in hs.values()): find("ONE SIDE, TWO SETS", at(span(i)[1]), side, list(hs))
for (kind, i, text), ns in wrong.items():
    busy = [x["busy"] for x in ev["cpu"] if span(i)[0] < x["t"] < span(i)[1] + E / 2] or [0]
    find(kind, "end", at(span(i)[1]), str(text)[:400], "on", ns if len(ns) < 7 else "%d routers" % len(ns), "cpu max %.2f" % max(busy), "slowest poll %.0f ms" % (1000 * max([p["t"] - p["t0"] for p in ev["poll"] if span(i)[0] < p["t"] < span(i)[1] + E / 6] + [0])))
line = []
for i in range(int((FOUNDED + 1.5 * E) / (E / 2)) + 1, int(((ev["end"] or ev["poll"])[-1]["t"] - E * .7) / (E / 2)) + 1):
    s, e = span(i); up = [n for n in cover(i, None)[1] if any(l["up"] <= s and l["stop"] >= min(e + E, ev["poll"][-1]["t"] - 2) for l in lives[n]) and not any(n in c["ns"] and overlap(c["t0"], c["t"], s, e + E / 2) > 0 for c in ev["cut"])]
    ok = [bodies[h] for n in up for h in [h for h in served.get((i, n), {}) if full(bodies[h])][:1]]
    if not up: continue
    tally["ids"] += 1; tally["ids under 99%"] += len(ok) < .99 * len(up); tally["due"] += len(up); tally["served in full"] += len(ok)
    line.append("%s:%d%%%s" % (at(e)[:-3], 100 * len(ok) / len(up), "=%.0f%s" % (ok[0]["count"]["value"], ok[0]["scope"]["kind"][0]) if ok else "(count %d%%)" % (100 * sum((i, n) in served for n in up) / len(up))))
busy = [x["busy"] for x in ev["cpu"]]
tally.update(stops=sum(x["k"] == "stop" and x["t"] < (ev["end"] or [x])[0]["t"] for x in ev["life"]), pauses=len(ev["pause"]), cuts=len(ev["cut"]))
print("==", sys.argv[1].split("/")[-1], "N", N, "E", E, "cores", M["cores"], "cpu mean %.2f, over 95%% in %.0f%%" % (sum(busy) / len(busy), 100 * sum(b > .95 for b in busy) / len(busy)), json.dumps(tally))
if "-v" in sys.argv or N > 64: print("  ", *line)
if "-v" in sys.argv:
    print(dict(why))
    for x in ev["cli"]: print(at(x["t"]), x["n"], x["words"], x["code"], x["out"].strip())
def report():
    for kind, ws in found.items():
        for w in ws[:6]: print("  ", kind, "(%d)" % len(ws), w)
    sys.exit(any(k.isupper() for k in found))
if __name__ == "__main__": report()
