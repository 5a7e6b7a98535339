"""usage: judge_features.py OUT. Judges a record of record_features.py. The standing answer tells which records an epoch and side hold, and judge.py checks that."""
import bisect, json, math, re
from fractions import Fraction as F
from judge import B, E, Counter, at, bodies, ev, find, held, misses, report, span, who
seen = Counter()
def settings(n, a, b):
    out = [[False, ""]]
    for w in ev["privacy"]:
        if w["n"] == n and w["t0"] <= b and w["code"] in (200, 0, 504): out = ([] if w["code"] == 200 and w["t"] <= a else out) + [w["rec"]]
    return out
def window(n, e): return min([e - B] + [p["t0"] for p in ev["pause"] if n in p["ns"] and p["t0"] < e + B and p["t"] > e - B]), e + B
def records(a):
    """The covered records as the mesh may see them, or None if the answer leaves them open."""
    inn, out = who(a); f, e, recs = a["fields"], span(a["epoch"]["id"])[1], {}
    if not inn or len(inn | out) < len(f["who"]["counts"]): return None
    for n in inn:
        tags = f["tag"]["by"]["who"]["n%d" % n].get("counts", {}); has = f["temp"].get("by", {}).get("who", {}).get("n%d" % n, {"count": {"low": 0, "high": 0}})["count"]
        rs = [r for r in held(n, *window(n, e)) if tags.get(r["tag"], {}).get("high", 1) >= 1]
        if not rs: find("WRONG RECORD", at(e), n, tags)
        if len(rs) != 1 or "low" not in has or has["low"] <= 0 and has["high"] >= 1: return None
        recs[n] = r = dict(rs[0]); hidden = has["high"] < 1
        if "temp" in r:
            seen["withheld values"] += hidden
            if hidden not in [s[0] for s in settings(n, *window(n, e))]: find("WITHHOLDING IGNORED", at(e), n, hidden)
            if hidden: del r["temp"]
    return recs
def figure(kind, vs, arg=10):
    vs, n = sorted(vs), len(vs)
    if kind == "count": return n, .05
    if kind == "sum": return math.fsum(vs), .02
    if kind == "mean": return math.fsum(vs) / n, .01
    if kind == "variance": m = math.fsum(vs) / n; return math.fsum((v - m) ** 2 for v in vs) / n, .05
    if kind in ("min", "max"): return vs[-(kind == "max")], 0
    if kind == "trimmed_mean": k = n * arg // 100; return math.fsum(vs[k:n - k]) / (n - 2 * k), .05
    return vs[math.ceil(F("50" if kind == "median" else kind[1:]) * n / 100) - 1], .05
def grade(kind, where, x, truth, tolerance=None):
    if "low" not in x: seen[kind + " refused"] += 1; return
    seen[kind] += 1
    if misses(x, truth, truth): find("WRONG FIGURE", kind, where, x, "truly", truth)
    elif tolerance is not None and x["high"] - x["low"] >= 1e-9 and any(abs(x["value"] - p) > tolerance * abs(p) * 1.000001 for p in (x["low"], x["high"])): find("TOO WIDE", kind, where, x)
def fit(rows):
    k = len(rows[0]) - 1; m = [[sum(r[i] * r[j] for r in rows) for j in range(k + 1)] for i in range(k)]
    for i in range(k):
        if not m[i][i]: return None
        m[i] = [v / m[i][i] for v in m[i]]; m = [row if j == i else [v - row[i] * w for v, w in zip(row, m[i])] for j, row in enumerate(m)]
    b, mean = [row[k] for row in m], sum(r[k] for r in rows) / len(rows)
    return list(map(float, b + [1 - sum((r[k] - sum(c * v for c, v in zip(b, r))) ** 2 for r in rows) / sum((r[k] - mean) ** 2 for r in rows)]))
def key(a): return a["epoch"]["id"], a["scope"]["side"]
def column(rs, k): return [r[k] for r in rs if k in r]

truths, fits = {}, {}
for a in bodies.values():
    recs = records(a); seen["standing answers" + " left open" * (not recs)] += 1
    if not recs: continue
    truths[key(a)] = recs; rs, f, where = list(recs.values()), a["fields"], at(span(key(a)[0])[1])
    groups = [(f["temp"], column(rs, "temp"), 10, False), (f["x"], column(rs, "x"), 20, False)]
    groups += [(g, column([r for r in rs if r[c] == v], "temp"), 10, True) for c, gs in f["temp"].get("by", {}).items() for v, g in gs.items()]
    for g, vs, trim, part in groups:
        grade("count", where, g["count"], len(vs))
        if not vs or part and len(vs) < 3:
            seen["small groups"] += bool(vs)
            if set(g) - {"count", "omitted"}: find("SMALL GROUP SHOWN", where, g)
            continue
        for kind, x in [(k, g.get(k, {})) for k in ("mean", "median", "trimmed_mean")] + [("p" + p, x) for p, x in g.get("percentiles", {}).items()]: grade(re.sub(r"^p.*|median", "percentile", kind), (where, kind, sorted(vs)), x, *figure(kind, vs, trim))
    for v, x in f["fw"].get("counts", {}).items(): grade("count", (where, v), x, sum((w if w in ("f0", "f1") else "other") == v for w in column(rs, "fw")))
    g, rows = a["regressions"]["fit"], [[F(1)] + [F(r[k]) for k in ("x", "loss", "temp", "y")] for r in rs if "loss" in r and "temp" in r]
    fits[key(a)] = b = rows and fit(rows)
    if not b and "low" in g["intercept"]: find("SINGULAR FIT SERVED", where, g)
    for x, t in zip([g["intercept"], *((g["coefficients"] or {}).get(k, {}) for k in ("x", "loss", "temp")), g["r2"]], b or []): grade("fit", where, x, t)
for x in ev["prediction"]:
    a = json.loads(x["body"]); b = fits.get(key(a))
    if b: grade("prediction", key(a), a["prediction"], b[0] + 3 * b[1] + .01 * b[2] - 4 * b[3])

def outcomes(r, others):
    """Whether a model of the others' records names r's region. A tie may go either way."""
    def cell(x): return bisect.bisect_right([5, 20, 50], x["uplink"])
    odds = {c: F(n * (1 + sum(o["region"] == c and cell(o) == cell(r) for o in others)), n + 4) for c, n in Counter(o["region"] for o in others).items()}
    return {c == r["region"] for c, p in odds.items() if p == max(odds.values())} or {True, False}
for a in bodies.values():
    recs, s, i = truths.get(key(a)), a["models"]["m"].get("score"), key(a)[0]
    if not recs or not s or "low" not in s.get("accuracy", {}): continue
    grade("baseline", at(span(i)[1]), s["baseline"], max(Counter(r["region"] for r in recs.values()).values()) / len(recs))
    before = [t for k, t in truths.items() if k[0] == i - 1]
    if len(before) != 1 or not set(recs) <= set(before[0]) or s["tested"].get("low", 0) <= len(recs) - 1: continue
    hits = [outcomes(r, [o for m, o in before[0].items() if m != n]) for n, r in recs.items()]; seen["accuracy"] += 1
    if misses(s["accuracy"], *(t := [sum(map(g, hits)) / len(recs) for g in (min, max)])): find("accuracy is not that of the last id's model", at(span(i)[1]), s["accuracy"], t)

meanings, done = {x["q"]: x["meaning"] for x in ev["question"]}, set()
for x in ev["ask"]:
    ask = json.loads(x["body"]); a = ask.get("answer")
    if not a or (text := ask["id"] + json.dumps(a)) in done: continue
    done.add(text); recs, e = truths.get(key(a)), span(key(a)[0])[1]; where = at(e), ask["question"], x["h"]
    if a["status"] != "ok" or not recs: seen["asks " + (a["status"] if recs else "left open")] += 1; continue
    grade("ask count", where, a["count"], len(recs), .05); missed = math.floor(a["missed"].get("high", len(recs))); seen["asks" + " with some missed" * bool(missed)] += 1
    passed = [r for r in recs.values() if eval(meanings[ask["question"]], {}, {"fw": None, "temp": math.nan, "loss": math.nan, **r})]
    named, groups = {row["by"].get("fw") for row in a["rows"] if row["by"]} | {None}, {}
    for r in passed: groups.setdefault(tuple("other" if c == "fw" and r.get(c) not in named and "other" in named else r.get(c) for c in a["by"]), []).append(r)
    if "other" in named and not missed:
        common = Counter(column(passed, "fw")); seen["asks with other"] += 1
        if len(named) != 34 or min(common[v] for v in named - {None, "other"}) < max(n for v, n in common.items() if v not in named): find("NOT THE COMMONEST", where)
    for row in a["rows"]:
        rs = groups.pop(tuple(row["by"][c] for c in a["by"]), [])
        if misses(row["count"], len(rs) - missed, len(rs)): find("WRONG ROW", where, row["by"], row["count"], len(rs))
        for c in a["columns"]:
            g = row["figures"][c["name"]]; kind, vs = re.match(r"[\w.]+", c["name"])[0], column(rs, c.get("field", "who"))
            if g.get("exact") and a["missed"].get("low", 0) > 0: find("EXACT THOUGH SOME MISSED", where)
            if len(vs) < 3 and (kind != "count" or g["status"] != "ok"):
                seen["small groups"] += 1
                if g["status"] == "ok" and vs: find("SMALL GROUP SHOWN", where, row["by"], g)
            elif missed and row["count"].get("low", 0) <= len(rs) - 1: pass
            elif g["status"] in ("min_group", "no_values"): find("GROUP HIDDEN", where, row["by"], g, len(vs))
            elif g.get("exact") is False: seen["inexact extremes"] += 1
            elif kind in ("top", "bottom"):
                if g["status"] != "ok": seen["lists refused"] += 1; continue
                seen["lists"] += 1; want = sorted(vs, reverse=kind == "top")[:int(c["name"].split()[1])]
                if [v["value"] for v in g["values"]] != want: find("WRONG LIST", where, g, want)
                for v in g["values"]:
                    if v.get("name", "") not in [s[1] for n, r in recs.items() if r.get(c["field"]) == v["value"] for s in settings(n, *window(n, e))]: find("WRONG NAME", where, v)
            else: grade("ask figure", (where, row["by"], c["name"]), g, *figure(kind, vs, 25 if "25" in c["name"] else 10))
    for k, rs in groups.items():
        if len(rs) > a["unseen"] + missed: find("GROUP LEFT OUT", where, k, len(rs))

for x in ev["privacy read"]:
    seen["settings read"] += 1
    if ["temp" in x["got"]["withheld"], x["got"].get("name", "")] not in settings(x["n"], x["t0"], x["t"]): find("LOST SETTING", at(x["t"]), x["n"])
for x in ev["restored"]:
    seen["restores"] += 1
    if x["code"]: find("RESTORE FAILED", x)
first = {}
for p in ev["poll"]:
    if "h" in p and not p["ask"]: first.setdefault((p["n"], bodies[p["h"]]["epoch"]["id"]), p["t"])
for x in ev["after"]:
    seen["waits %d" % x["code"]] += 1
    if x["got"] and x["got"] <= x["after"]: find("NO LATER ANSWER", x)
    if any(x["n"] in p["ns"] and p["t0"] < x["t"] and p["t"] > x["t0"] for p in ev["pause"]): continue
    if x["t"] - x["t0"] > E + B or any(x["t"] > max(x["t0"], first.get((x["n"], x["after"] + k), math.inf)) + .3 for k in (1, 2)): find("WAITED TOO LONG", x)
took = sorted((x["t"] - x["t0"]) / E for x in ev["asked"] if x["once"] and not x["code"]) or [0]
print("  ", dict(sorted(seen.items())), "\n   ask took %.2f E at the median, at most %.2f, over 2 in %d of %d" % (took[len(took) // 2], took[-1], sum(t > 2 for t in took), len(took)))
print("  ", dict(Counter((x["code"], re.sub(r"[\da-f]{8}|\d+", "N", x["err"].strip().split("\n")[-1])[-90:]) for x in ev["asked"] if x["code"])))
report()
