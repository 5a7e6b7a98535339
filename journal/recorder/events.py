"""usage: events.py OUT FROM TO [ROUTER...]. Prints a record's faults and answers, and those routers' polls."""
import json, sys
T0=None; last={}
for l in open(sys.argv[1]+"/record.jsonl"):
    x=json.loads(l); T0=T0 or x["t"]
    if x["k"]=="mesh": print({i:(x["public"][i],x["open"][i]) for i in map(int,sys.argv[4:])}, "open:", [i for i,o in enumerate(x["open"][:64]) if o])
    if not float(sys.argv[2])<=x["t"]-T0<=float(sys.argv[3]) or x["k"] in("read","cpu","dead"): continue
    if x["k"] in("poll","write") and str(x["n"]) not in sys.argv[4:]: continue
    if x["k"]=="poll":
        if x["ask"] or last.get(x["n"])==(v:=x.get("h") or x["why"]): continue
        last[x["n"]]=v
    if x["k"]=="body":
        a=json.loads(x.pop("body")); c=a["fields"].get("who",{}).get("counts",{})
        x.update(id=a["epoch"]["id"]%1000,count=list(a["count"].values()),scope=list(a["scope"].values()),covers=a.get("covers_this_router"),out=" ".join(v[1:] for v in c if c[v].get("high")==0))
    print("%.2f"%(x.pop("t")-T0),x.pop("k"),*("%s=%s"%(k,"%.2f"%(v-T0) if k in("t0","t1","t2") else v) for k,v in x.items() if v is not None))
