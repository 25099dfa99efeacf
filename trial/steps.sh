uname -r; try $NEW "gateway:16 "{A=1,T_HANDOFF=1,T_NOLIFO=1,"T_HANDOFF=1 T_NOLIFO=1",T_EVENT=2,T_OWN=1,T_SMALL=32,T_SMALL=72,T_SMALL=300,T_SMALL=2000,"T_SMALL=300 "{T_HANDOFF=1,T_OWN=1,T_STRIPE=4,"T_HANDOFF=1 T_STRIPE=4"}}
try $NEW "mount:16 "{A=1,T_HANDOFF=1,T_LAZY=1,T_OWN=1,T_SMALL=300,T_RA=32,T_DIRECT=1,T_FRESH=64,"T_FRESH=64 "{T_EXACT=1,T_RA=32,T_DIRECT=1,T_LAZY=1,"T_LAZY=1 T_SMALL=300 T_HANDOFF=1",T_STRIPE=4}}
try $OLD gateway:16 mount:16 find:1; try $NEW find:1 "stream:"{4,128}" "{A=1,T_RA=64,T_RA=32,T_DIRECT=1}
for it in 1 2 3; do for b in $OLD $NEW; do RUNS=1 try $b "lib:550/s N=1500" "miss:4 N=8000" "hit:4 N=8000" | cut -d' ' -f1,3- | tr '\n' ' '; echo; done; done
for v in T_PAST=1 T_NOAHEAD=1 T_NODISK=1 TOKIO_WORKER_THREADS=1; do echo $v; (export $v; try $NEW "miss:4 N=8000" "hit:4 N=8000"); done
