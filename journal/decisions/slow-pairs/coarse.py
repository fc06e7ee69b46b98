"""A coarse model of the peak, for the rules that lost: coarse.py "[dict(keep=.85), dict(even=.3)]".

keep: only that share of the machines host. even: pass over pairs with many recent arrivals.
rel: move from any pace so many times the median. mem: smooth the promises at the gateway.
"""
import sys,numpy as np
from tests.gateway.peak_study import _stolen_time,SCENARIOS
def run1(share=0,aim=60,rel=0,mem=0,seed=0,sc='third',far=None,save=.85,promise=1,even=0,spans=2,lo=9,avg=0,faults=.002,keep=1):
    S=_stolen_time(SCENARIOS[sc],seed)
    r=np.random.default_rng(seed);P=int(1250*keep);T=410;N=96000
    m=r.choice(S[:,85:].mean(1).argsort()[:round(keep*len(S))],(2,P)); own=1+.022*r.normal(size=P)
    t0=np.sort(r.uniform(0,320,N)); L=r.integers(P,size=(N,3)); over=3.3+r.uniform(0,1.5,N); G=r.integers(3,size=N)
    pair=np.full(N,-1); left=np.full(N,300.); go=np.full(N,1e9); end=np.full(N,1e9); place=np.zeros(N,int); n=np.zeros(N,int); l0=left.copy()
    prom=np.zeros(N); usual=np.full(P,.063); sm=usual.copy(); got=np.zeros(P); first=np.zeros(P); moves=0;passes=0;H=[];rec=np.zeros((3,P))
    for t in range(T):
        s=S[m,t//5]; w=s.max(0); b=s.min(0)
        act=np.flatnonzero((pair>=0)&(end>1e8)); load=np.bincount(pair[act],minlength=P)
        pace=(.063+.0008*load+.07*w+.04*b+.19*w*w+.008*load*w)*own; H.append(pace)
        seen=np.where(load>0,pace*np.exp(r.normal(0,.044,P))-.0008*load,.063)
        usual+=(seen-usual)/15; adv=np.maximum(seen,usual)+.0012*(load+1)
        if mem: sm+=(adv-sm)/np.where(adv>sm,mem[0],mem[1]); sig=sm
        else: sig=adv
        med=np.median(sig); bar=max(np.quantile(sig,1-share),(far or 1+.03/share)*med) if share else 9
        run_=act[go[act]<=t]; left[run_]-=1/pace[pair[run_]]
        dn=run_[left[run_]<=0]; end[dn]=t+1+left[dn]*pace[pair[dn]]+over[dn]-3
        run_=run_[left[run_]>0]
        def start(i,p,at):
            pair[i]=p; go[i]=at; prom[i]=adv[p]; n[i]+=1; l0[i]=left[i]; np.add.at(got,p[t0[i]>20],1)
        f=r.random(len(run_))<faults; i=run_[f]; start(i,r.integers(P,size=len(i)),t+5); run_=run_[~f]
        i=run_[(t-go[run_]>=4*spans)&(n[run_]<3)]
        if t>=4*spans:
          ob=np.min([np.mean(H[len(H)-4*k-4:len(H)-4*k],0) for k in range(spans)],0); obs=ob[pair[i]]
          if avg: obs=np.minimum(obs,(t-go[i]+1)/(l0[i]-left[i]))
          stay=left[i]*obs; slack=t0[i]+88-t-stay-1.5
          hope=np.where(obs>(bar if rel==1 else rel*med if rel else 9),np.minimum(prom[i],med),prom[i])
          may=(slack<0)|((lo<slack)&(slack<90-aim))
          beh=may&(5+left[i]*hope<save*stay); i=i[beh]; stay=stay[beh]
          place[i]=(place[i]+1)%3; p=L[i,place[i]]; ok=(5+left[i]*adv[p]<save*stay)&(p!=pair[i])
          start(i[ok],p[ok],t+4); moves+=ok.sum()
        i=np.arange(*np.searchsorted(t0,[t,t+1])); sl=sig[L[i]]>bar
        if even: rec*=np.exp(-1/20); sl|=rec[G[i][:,None],L[i]]>np.quantile(rec,1-even)
        k=np.where(~sl[:,0],0,np.where(~sl[:,1],1,2))
        place[i]=k; np.add.at(first,L[i,0][t0[i]>20],1); start(i,L[i,k],t+3+k); passes+=(k>0).sum(); np.add.at(rec,(G[i],L[i,k]),1)
    x=(end-t0)[t0>20]; fast=m<30
    rr=lambda k:got[k].sum()/first[k].sum()
    return np.median(x),*np.percentile(x,[99,99.9]),100*moves/N,100*passes/N,(rr(fast.all(0))+2*rr(fast[0])+2*rr(fast[1]))/5
for k in eval(sys.argv[1]): print(k,"p50 %.1f p99 %.1f p99.9 %.1f moved %.1f passed %.1f read %.3f"%tuple(np.mean([run1(**k,seed=s) for s in range(3)],0)),flush=True)
