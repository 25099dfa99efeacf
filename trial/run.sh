# Each call plays the next line of steps.sh.
export S=/var/tmp/trial C=$(cd $(dirname $0)/..; pwd); mkdir -p $S
n=$(( $(cat $S/step 2>/dev/null || echo 0) + 1 )); echo $n > $S/step
NEW=$C/target/release/countdown; OLD=$C/../start/target/release/countdown
try() { timeout 200 unshare -npfm --mount-proc --kill-child python3 $C/trial/try.py "$@" 2>&1; }
if [ $n = 1 ]; then cc -O2 -pthread -o $S/scatter $C/scripts/bench/tools/scatter.c
python3 - <<'P'
import os,random
os.makedirs('/var/tmp/trial/in/scattered')
for it in range(32): open(f'/var/tmp/trial/in/scattered/{it}','wb').write(os.urandom(64<<20))
for it in range(10**5):
    d=f'/var/tmp/trial/in/small/{it//1000}'
    if it%1000==0: os.makedirs(d)
    open(f'{d}/{it}','wb').write(os.urandom(random.randint(1,8<<10)))
P
sync; fi
eval "$(sed -n ${n}p $C/trial/steps.sh)"; true
