"""`bench seats`, with the replicas alone on the first N cores: `N=3 python FILE 240 600 1200`.

With HOLD=1 the charges go through the gateway's own `Writer`, and none joins while it is overdue.
"""
import asyncio, os, sys, json, tempfile, time, contextlib, psutil, uvloop
from itertools import islice
from pathlib import Path
from types import SimpleNamespace as NS
from blindpair_lab.bench import seats as S
from blindpair.gateway.batch import Writer
from blindpair.gateway.attempt import State
N=int(os.environ.get("N",1)); offer=S._Load.offer; ALL=sorted(os.sched_getaffinity(0))
async def offer2(self, rate, stores, seats):
    me=psutil.Process(); ids={s.pid for s in seats}
    for p in (me,*me.children(recursive=True)):
        with contextlib.suppress(Exception):
            for t in p.threads(): os.sched_setaffinity(t.id, ALL[:N] if p.pid in ids else ALL[N:])
    print("pids",rate,seats[0].pid,file=sys.stderr,flush=True)
    c=time.process_time(); t=time.time()
    row=await offer(self,rate,stores,seats)
    row["bench_cores"]=round((time.process_time()-c)/(time.time()-t),2)
    print(json.dumps({k:round(v,2) for k,v in row.items()}),flush=True); return row
S._Load.offer=offer2
async def keep(self,calls,store,rate):
    w=Writer(); b=self._roster.config.rules.batch_s
    async def save(s):
        began=time.monotonic(); found=None
        with store.lane() as lane, contextlib.suppress(S.BlindpairError):
            found=await S.write_batch(lane,s.uses,s.at_s,lambda _:self._times_s["reading"].append(time.monotonic()-began))
            self._times_s["batch"].append(time.monotonic()-began)
        for a in w.take_back(s,is_answered=found is not None):
            if found and found[a.token]: self._charged+=1; a.state=State.ENDED
            else: w.add(a)
    while True:
        await asyncio.sleep(-time.time()%b)
        if s:=w.next_batch(b,int(time.time())): calls.create_task(save(s))
        for _ in range(10):
            if not w.is_overdue:
                for t,u in islice(self._uses,round(rate*b/10)): w.add(NS(token=t,use=u,state=State.WRITING))
            await asyncio.sleep(b/12)
if os.environ.get("HOLD"): S._Load._keep_charging=keep
if __name__=="__main__":
    with tempfile.TemporaryDirectory() as f: uvloop.run(S.measure(Path(f),list(map(int,sys.argv[1:])),0,0))
