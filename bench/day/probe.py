"""A trial's analysis of a traced day. Usage: probe.py LOGS"""
import collections, datetime, json, math, re, sys
from pathlib import Path
import numpy as np
sys.path.insert(0, str(Path(__file__).parents[1]))
from day import critical_path as cp
from day.wander import share_at

folder = Path(sys.argv[1])
plan = json.loads(next(folder.rglob("plan.json")).read_text())
start = json.loads(next(folder.rglob("result.json")).read_text())["start"]
end = start + plan["seconds"]
D = collections.defaultdict
lines, index_of = [], {}
R = D(lambda: D(dict))  # step, server
for path in folder.rglob("server-*.log"):
    me = None
    for line in path.read_text(errors="replace").splitlines():
        if line.startswith(" trace ", 23):
            lines.append(line)
            w = line.split()
            if w[4] == "job":
                me = w[3]; index_of[me] = int(path.stem.split("-")[1])
            elif w[4] == "cpu":
                at = datetime.datetime.fromisoformat(line[:23]).timestamp()
                R[int(w[5])][w[3]].setdefault("cpu", {})[w[6]] = (at, {k: float(v) / 1e3 for k, v in (x.split("=") for x in w[7:])})
            elif w[4] in ("planned", "observed"):
                for x in w[6:]:
                    i, *v = x.split(":")
                    R[int(w[5])][i][w[4]] = list(map(float, v))
        elif me and (m := re.search(r"Step (\d+): busy for ([\d.]+) s, with ([\d.]+) s of CPU; (.*)", line)):
            R[int(m[1])][me].update(busy=float(m[2]), pcpu=float(m[3]), **{k: float(v) for k, v in (x.split("=") for x in m[4].split())})
T = cp.Trace(lines)
loads = set()
for j in T.jobs:
    r = R[j.step][j.server]
    if j.phase == "load": loads.add(j.step)
    if j.takes_top(): r["top"] = j.start
    if j.phase == "kick": r["kick"] = j.end; r["kick0"] = j.start
    if j.phase == "drift": r["drift0"] = j.start; r["drift"] = j.end; r["awaits"] = bool(j.awaited)
    if j.phase == "migrate": r["mig"] = j.start
    if j.phase == "tree" and j.awaited == "borders": r["pub"] = j.end
def workers(s): return {i: r for i, r in R[s].items() if "top" in r and "kick" in r and r.get("particles", 0) > 0 and "pub" in r and "mig" in r}
steps = [s for s in sorted(R) if workers(s) and workers(s + 1) and not {s - 1, s, s + 1} & loads
         and start < min(r["top"] for r in workers(s).values()) < end]
def top(s): return np.median([r["top"] for r in workers(s).values()])
med = np.median([top(s + 1) - top(s) for s in steps])
steps = [s for s in steps if top(s + 1) - top(s) < 3 * med]
f = lambda v: f"{np.mean(v):.2f}" if len(v) else "-"
print(f"{len(steps)} calm steps of {f([top(s+1)-top(s) for s in steps])}")
print(cp.describe(T.chain(end), start, len([s for s in R if workers(s) and start < top(s) < end])))
def share(i, a, b):
    k = index_of[i]; sv = plan["servers"][k]
    def at(t):
        v = min([sv["speed"]] + [x["speed"] for x in plan["faults"] if x["server"] == k and x["kind"] == "slow-cpu" and x["start_s"] <= t < x["end_s"]])
        return v * share_at(sv["wander"], t)
    return np.mean([at(t - start) for t in np.linspace(a, b, 12)])
rows = []
for s in steps:
    a, b, t0 = workers(s), workers(s + 1), top(s)
    both = [i for i in a if i in b]
    order = sorted(both, key=lambda i: -a[i]["kick"])
    lastpub = max(both, key=lambda i: b[i]["pub"])
    for rank, i in enumerate(order):
        r, n = a[i], b[i]
        row = dict(s=s, i=i, rank=rank, lastpub=i == lastpub, speed=plan["servers"][index_of[i]]["speed"], top=r["top"] - t0, kick0=r["kick0"] - t0, kick=r["kick"] - t0,
                   drift0=n["drift0"] - t0, drift=n["drift"] - t0, mig=n["mig"] - t0, pub=n["pub"] - t0, next=top(s + 1) - t0, awaits=n["awaits"],
                   wcells=r.get("wait_remote_mass_s", 0), busy=r["busy"], n=r["particles"] / 1e6, share=share(i, r["top"], r["kick"]),
                   waited=sum(r.get(k, 0) for k in ("wait_top_s", "wait_migrants_s", "wait_plan_s")), cellsMB=r.get("remote_mass_kB", 0) / 1e3,
                   recMB=r.get("records_kB", 0) / 1e3, sentMB=r.get("sent_kB", 0) / 1e3, planned=r.get("planned"), observed=r.get("observed"))
        c, d = r.get("cpu", {}), n.get("cpu", {})
        if "walk" in c and "drift" in d and "walk" in d:
            diff = lambda x, y: {k: max(y[1][k] - x[1].get(k, 0), 0) for k in y[1]}
            row["w"] = diff(c["walk"], d["drift"]); row["t"] = diff(d["drift"], d.get("forward") or d.get("await_top") or d["walk"]); row["all"] = diff(c["walk"], d["walk"])
        rows.append(row)
groups = {"all": rows, "last": [r for r in rows if r["rank"] == 0], "2nd": [r for r in rows if r["rank"] == 1], "3rd": [r for r in rows if r["rank"] == 2],
          "lastpub": [r for r in rows if r["lastpub"]], "awaits": [r for r in rows if r["awaits"]]}
for v in (1, .5): groups[v] = [r for r in rows if r["speed"] == v]
keys = "speed kick0 kick drift0 mig pub next awaits wcells busy waited n sentMB".split()
print("group count", *keys)
for g, v in groups.items(): print(g, len(v), *(f([r[k] for r in v]) for k in keys))
for part in ("w", "all"):
    for g in ("last", 1)[part == "all":]:
        v = [r[part] for r in groups[g] if part in r]
        tot = collections.Counter()
        for x in v: tot.update(x)
        print("cpu ms", part, g, *(f"{k[:7]}={1e3*t/len(v):.0f}" for k, t in tot.most_common() if t / len(v) > .002))
# Why the walk of a server is long: logarithms over the step's mean.
names = ["wall", "planned", "work/pred", "cpu/work", "others", "predspeed/share", "idle"]
X = []
for r in rows:
    if r["planned"] and r["observed"] and "w" in r and r["w"].get("compute", 0) > 0 and r["speed"] > .1:
        p, o = r["planned"], r["observed"]; cpu, allc, wall = r["w"]["compute"], sum(r["w"].values()), r["kick"] - r["top"]
        X.append((r, np.log([wall, p[0], o[0] / (p[0] * p[1]), cpu / o[0], allc / cpu, p[1] / r["share"], wall * r["share"] / allc])))
means = {s: np.mean([x for r, x in X if r["s"] == s], axis=0) for s in {r["s"] for r, _ in X}}
X = [(r, x - means[r["s"]]) for r, x in X]
g3 = lambda v: " ".join(f"{x:+.2f}" for x in v)
print("log parts:", *names)
if X:
    print("sd", g3(np.std([x for _, x in X], axis=0)))
    for g, test in dict(last=lambda r: r["rank"] == 0, top3=lambda r: r["rank"] < 3, full=lambda r: r["speed"] == 1, half=lambda r: r["speed"] == .5, p4=lambda r: r["speed"] == .4).items():
        v = [x for r, x in X if test(r)]
        if v: print(g, g3(np.mean(v, axis=0)), "sd", g3(np.std(v, axis=0)))
    by = {(r["s"], r["i"]): x for r, x in X}
    for lag in (1, 2, 4):
        pairs = [(x, by[s + lag, i]) for (s, i), x in by.items() if (s + lag, i) in by]
        print("corr", lag, g3([np.corrcoef([a[k] for a, _ in pairs], [b[k] for _, b in pairs])[0, 1] for k in range(len(names))]))
    print("wander", f([r["planned"][4] for r, _ in X]), "noise", f([r["planned"][3] for r, _ in X]), "borrowed", f([r["planned"][6] for r, _ in X]), "planned max", f([max(p) / np.mean(p) for s in steps if (p := [r["planned"][0] for r, _ in X if r["s"] == s])]))
    sys.exit()
    print("server speed last n slices borrowed lent backedup cellsMB wcells noise | log parts")
    for i in sorted({r["i"] for r, _ in X}, key=index_of.get):
        v = [r for r, _ in X if r["i"] == i]
        P = np.mean([r["planned"] for r in v], axis=0)
        print(index_of[i], v[0]["speed"], sum(r["rank"] == 0 for r in v), f([r["n"] for r in v]), f"{P[5]:.1f} {P[6]:.1f} {P[7]:.1f} {P[9]/1e6:.1f}", f([r["cellsMB"] for r in v]), f([r["wcells"] for r in v]), f"{P[3]:.2f}",
              g3(np.mean([x for r, x in X if r["i"] == i], axis=0)))
    print("wander", f([r["planned"][4] for r, _ in X]))
    print("by step: length, last kick, median kick, planned max/mean, takers")
    print(";".join(f"{s} {v[0]['next']:.1f} {v[0]['kick']:.1f} {np.median([r['kick'] for r in v]):.1f} {max(p)/np.mean(p):.2f} {sum(r['awaits'] for r in v)}"
        for s in steps if (v := [r for r in rows if r["s"] == s]) and (p := [r["planned"][0] for r in v if r["planned"]])))
for kind in ("cells", "migrants", "summaries", "borders", "early requests", "requests", "slice"):
    v = [m for a in T.arrivals.values() for m in a if m.kind.startswith(kind) and start < m.sent < end]
    if v: print(kind, f"n/step={len(v)/len(steps):.0f} kB={np.mean([m.size for m in v])/1e3:.0f} ms", *(f"{1e3*x:.0f}" for x in np.percentile([m.got - m.sent for m in v], (50, 90, 99))))
