"""What a pair that never declines gets of the questions, with and without the aim. One seed."""
import random
from functools import cache
from blindpair.gateway import admission
from blindpair.gateway.health import Volunteer
from blindpair.protocol.config import Rules
from blindpair.protocol.dispatch import AdvertisedCapacity as A
from blindpair.protocol.needs import Need
from blindpair.protocol.polls import Ask
ask=Ask(1,0,None,300,88,0,640); F,E=.075,.0023
@cache
def takes(n,aim):
    v=Volunteer(A(bytes(8),54,999,token_us=(75000,2300)),0,hosting={bytes([i]):Need(300) for i in range(n)})
    return not admission.objection_to_newcomer([v]*4,ask,Rules("",bytes(32),aim_s=aim),0)
def run(rate,aim):
    r=random.Random(1); P=60; done=[0.]*P; jobs=[[] for _ in range(P)]; asked=ok=0; exp=0.
    for t in range(1500):
        for p in range(P):
            done[p]+=1/(F+E*len(jobs[p])); jobs[p]=[j for j in jobs[p] if j>done[p]]
        for _ in range(round(rate*P)):
            c=t>300; asked+=c
            for p in r.sample(range(P),3):
                exp+=c/P  # the chance that this draw is a pair which never declines
                if takes(len(jobs[p]),aim): jobs[p].append(done[p]+300); ok+=c; break
    return f"x{exp*P/asked:.2f} refused {1-ok/asked:.1%}"
print([max(n for n in range(60) if takes(n,a))+1 for a in (999.,60.)])
for rate in (.24,.6,.75,.8,.85,.9,1.0,1.35): print(rate,'| before',run(rate,999.),'| aim',run(rate,60.))
