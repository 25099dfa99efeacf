# try.py BIN 'tool:threads [VAR=..] [BIN=..]'... ; run inside unshare -npfm
import os,sys,subprocess as sp,time,shutil,tempfile,glob,statistics as st,shlex
S=os.environ['S']; B=sys.argv[1]; LIB=os.path.dirname(B)+'/examples/typical'
top=tempfile.mkdtemp(dir=S); os.chdir(top); os.mkdir('mnt')
os.environ.update(COUNTDOWN_LOG='off',COUNTDOWN_RUNTIME_DIR=top+'/rt')
sp.run('ip link set lo up',shell=True)
up=sp.Popen(['taskset','-c','0-9',B,'up',top+'/c','--peers=1','--relays=0'],stdout=sp.PIPE); up.stdout.readline()
adm=lambda *w: sp.run([B,'--home',top+'/c/admin',*w],stdout=sp.PIPE,stderr=sp.DEVNULL,text=True,check=True).stdout.strip()
def cpu(p):
    t=sw=0
    for d in glob.glob(f'/proc/{p}/task/*'):
        try: a=open(d+'/schedstat').read().split(); t+=int(a[0]); sw+=int(a[2])
        except OSError: pass
    f=open(f'/proc/{p}/stat').read().rsplit(')')[1].split()
    return (int(f[11])+int(f[12]))*1e4,sw,int(f[7])
shared=set()
def grant(n):
    if n not in shared: adm('share',f'{S}/in/{n}','--name='+n); shared.add(n)
    return adm('grant',n,'--to=agent-1','--reads=100m')
rx=lambda:int(open('/proc/net/dev').read().split('lo:')[1].split()[0])
res={}
try:
  for rep in range(int(os.environ.get('RUNS',3))):
    for row in sys.argv[2:]:
        w=shlex.split(row); tool,n=w[0].split(':'); e=dict(x.split('=',1) for x in w[1:]); b=e.pop('BIN',B); wrap=e.pop('WRAP','').split()
        if tool=='miss':
            name=f'm{len(shared)}'; shared.add(name); adm('share',S+'/in/scattered','--name='+name); adm('mirror','add',name,'--on-demand','--to=peer-1'); time.sleep(1.5); cap=adm('grant',name,'--to=agent-1','--reads=100m')
        elif tool!='hit': cap=grant('small' if tool in('find','get') else 'scattered')
        peer=[p for p in os.listdir('/proc') if p.isdigit() and b'\0serve' in (c:=open(f'/proc/{p}/cmdline','rb').read()) and (b'peer-1' in c+open(f'/proc/{p}/environ','rb').read())==(tool in('miss','hit'))][0]
        for d in 'cache/blocks','mounts': shutil.rmtree(top+'/c/agent-1/'+d,ignore_errors=True)
        pre=['taskset','-c','10-31',*wrap,b,'--home',top+'/c/agent-1']
        if tool in('lib','miss','hit'):
            N=int(e.get('N',20000)); pf=sp.Popen(f'exec perf record -q -F 2000 --call-graph dwarf,30000 -o {S}/{tool}.perf -p {peer}',shell=True) if 'PERF' in e else None
            time.sleep(.5*bool(pf)); pa=cpu(peer)
            rate,want,us=map(float,sp.run(['taskset','-c','10-31',*wrap,LIB,top+'/c/agent-1',cap,n,str(N)],env={**os.environ,**e},stdout=sp.PIPE,check=True).stdout.split()); pz=cpu(peer)
            if pf: pf.send_signal(2); pf.wait()
            res.setdefault(row,[]).append(dict(rate=rate,us=us,peer_us=(pz[0]-pa[0])/N,peer_sw=(pz[1]-pa[1])/N)); continue
        if tool=='get':
            t=time.time(); o=os.times(); sp.run(pre+['get',cap,'copy'] if n=='1' else ['taskset','-c','10-31','rsync','-a',S+'/in/small/','copy'],env={**os.environ,**e},check=True,stdout=sp.DEVNULL,stderr=sp.DEVNULL); t1=time.time(); sp.run(['sync','-f','copy']); o2=os.times()
            res.setdefault(row,[]).append(dict(s=t1-t,synced=time.time()-t,user=o2[2]-o[2],sys=o2[3]-o[3])); os.rename('copy',tempfile.mktemp(dir=top)); continue
        p=sp.Popen(pre+(['gateway',cap] if tool=='gateway' else ['mount',cap,'mnt','--foreground']),stdout=sp.PIPE,text=True,env={**os.environ,**e})
        line=p.stdout.readline().strip(); N=int(e.get('N',5000 if n=='1' else 20000))
        pid=open(f'/proc/{p.pid}/task/{p.pid}/children').read().split()[0] if wrap else p.pid
        a,pa,r=cpu(pid),cpu(peer),rx()
        if tool=='find':
            t=time.time(); sp.run('taskset -c 10-31 find mnt -ls >/dev/null',shell=True); rate,want,N=(time.time()-t)*1000,1e9,100000
        elif tool=='stream':
            t=time.time(); sp.run(f'for f in 0 1 2 3 4 5 6 7; do taskset -c 10-31 dd if=mnt/$f of=/dev/null bs={n}k status=none; done',shell=True); rate,want,N=537/(time.time()-t),1<<29,512
        else: rate,want=map(float,sp.run(['taskset','-c','10-31',S+'/scatter',line if tool=='gateway' else 'mnt',n,str(N),S+'/in/scattered'],stdout=sp.PIPE,check=True).stdout.split())
        z,pz=cpu(pid),cpu(peer)
        res.setdefault(row,[]).append(dict(rate=rate,mib=int(open(f'/proc/{pid}/status').read().split('RssAnon:')[1].split()[0])/1024,us=(z[0]-a[0])/N,sw=(z[1]-a[1])/N,peer=(pz[0]-pa[0])/N,x=(rx()-r)/want-(tool=='gateway')))
        os.kill(int(pid),15); p.wait()
finally:
    for row,v in res.items(): print(row.replace('T_','')[:60],[round(x[next(iter(x))],None if x.get('rate') else 1) for x in v],' '.join(f'{k}={st.median(x[k] for x in v):.3g}' for k in [*v[0]][1:]))
    up.terminate(); up.wait(); sp.run(['rm','-rf',top])
