import json,sys
for d in sys.argv[1:]:
    try: r=json.load(open(d+'/report.json'))
    except Exception as e: print(d,'none'); continue
    w=r['wait_ms'];i=r['in_reach'];f=r['refills']['wait_ms']
    g=lambda x:'inf' if x is None else round(x)
    print(d.split('/')[-1],'p99',g(w['p99']),'p999',g(w['p999']),'late%',round(i['late_or_refused_pct'],3),'ref',i['refused'],'stall',g(i['longest_stall_ms']),'stuck',i['stuck_windows'].get('reads'),'rf99',g(f['p99']),'gen',g(r.get('generator_late_ms',{}).get('p99')))
