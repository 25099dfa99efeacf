import sys,collections,subprocess as sp,re
t=sp.run(['perf','script','-i',sys.argv[1],'-F','ip,sym','--no-inline'],capture_output=True,text=True).stdout
st=[[l.split(None,1)[1].strip() for l in s.strip().split('\n') if len(l.split(None,1))>1] for s in t.split('\n\n') if s.strip()]
n=len(st); c=collections.Counter(f for s in st for f in set(s))
sh=lambda f:re.sub(r'countdown_|::\{\{closure\}\}|<impl [^>]*>::','',f)[:95]
print(n); [print(f'{v*100/n:.1f}',sh(k)) for k,v in c.most_common(int(sys.argv[2])) ]
for leaf in sys.argv[3:]:
    c=collections.Counter(' < '.join([sh(f)[:50] for f in s[[i for i,f in enumerate(s) if leaf in f][-1]+1:] if re.search('countdown|rustls|hyper|axum',f)][:2]) for s in st if any(leaf in f for f in s))
    print('--',leaf); [print(f'  {v*100/n:.1f}',k) for k,v in c.most_common(14)]
