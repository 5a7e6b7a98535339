"""usage: abandoned_write.py BIN abandoned SEED OUT. Bug 1480: a client gives up a write, and then has another confirmed."""
import http.client, json, signal, socket, subprocess, time
import record as r

TRIES, NODE, CLIENT = 15, "198.19.0.1", "198.19.0.2"

def dial(remote):
    r.LIBC.setns(far if remote else r.CORE, r.NEWNET); k = socket.socket(); r.LIBC.setns(r.CORE, r.NEWNET)
    k.settimeout(20); k.connect((NODE if remote else "127.0.0.1", n.http[1]))
    return k
def text(method, rec):
    body = json.dumps(rec) if rec else ""
    return "%s /v1/record HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s" % (method, token, len(body), body)
def send(k, method, rec=None): k.sendall(text(method, rec).encode()); return k
def reply(k):
    got = http.client.HTTPResponse(k); got.begin(); body = got.read()
    assert got.status == 200, body
    return json.loads(body)

def undone(remote, kept=False, between=0, half=False, held=False):
    """held: no pause, but the network holds the first request and its close until the second is confirmed."""
    old, new, later = n.record(), n.record(), kept and dial(remote)
    if kept: reply(send(later, "GET"))
    if not held: n.proc.send_signal(signal.SIGSTOP); time.sleep(.05)
    first = dial(remote)
    if held: r.nft(r.CORE, "table ip held { chain i { type filter hook input priority 0; tcp sport %d drop; }; }" % first.getsockname()[1])
    send(first, "PUT", old)
    if half: first.shutdown(socket.SHUT_WR)
    first.close()
    for _ in range(between): dial(remote).close()
    later = send(later or dial(remote), "PUT", new)
    if half: later.shutdown(socket.SHUT_WR)
    n.proc.send_signal(signal.SIGCONT); reply(later)
    if held: r.nft(r.CORE, "delete table ip held")
    time.sleep(.8 if held else .15)
    return reply(send(dial(remote), "GET")) != new

def clients():
    for remote in (False, True):
        host, port, auth = NODE if remote else "127.0.0.1", str(n.http[1]), "Authorization: Bearer " + token
        url, enter = "http://%s:%s/v1/record" % (host, port), r.enter(far if remote else r.CORE)
        for argv in (["curl", "-fsXPUT", "-H", auth, url, "-d"], ["curl", "-fs0XPUT", "-H", auth, url, "-d"], ["curl", "-HExpect: 100-continue", "-fsXPUT", "-H", auth, url, "-d"],
                     ["wget", "-qO-", "--method=PUT", "--header", auth, url, "--body-data"], ["busybox", "nc", host, port]):
            rec = n.record()
            p = subprocess.run(enter + argv + [json.dumps(rec)] * ("nc" not in argv), input=text("PUT", rec), text=True, capture_output=True, env={"PATH": r.os.environ["PATH"]})
            print(host, *argv[:2], "works" if p.returncode == 0 and json.loads(p.stdout.split("\n\n")[-1]) == rec else "FAILS", flush=True)
        for kept in (False, True):
            k, t = dial(remote), time.time()
            for _ in range(TRIES): reply(send(k if kept else dial(remote), "PUT", n.record()))
            print(host, "kept alive:" if kept else "new connections:", "%.1f ms a write" % ((time.time() - t) * 1000 / TRIES), flush=True)

def abandoned():
    global n, far, token
    r.build("flat", 8, 6); r.DONE.set(); time.sleep(.6); r.DONE.clear()
    n, far = r.nodes[0], r.namespace()
    r.ip(r.CORE, f"link add name lan type veth peer name wan netns {r.path(far)}", f"addr add {NODE}/24 dev lan", "link set lan up")
    r.ip(far, f"addr add {CLIENT}/24 dev wan", "link set wan up")
    n.http = ("0.0.0.0", n.http[1]); n.start()
    while not n.ready: time.sleep(.05)
    token = open(n.dir + "/token").read().strip()
    cases = [dict(remote=remote, **how) for remote in (False, True) for how in ({}, {"kept": True}, {"between": 300}, {"kept": True, "half": True})]
    for case in cases + [dict(remote=True, kept=True, held=True)]:
        print(case, sum(undone(**case) for _ in range(TRIES)), "of", TRIES, "confirmed writes were undone", flush=True)
    clients()
r.abandoned = abandoned
r.main()
