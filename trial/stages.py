"""Reads the traces of TRY_TRACE, and prints the mean milliseconds of each stage of a logged refill."""
import collections, glob, statistics, sys
nodes = []
for name in glob.glob(sys.argv[1] + '/*'):
    node, last = collections.defaultdict(lambda: collections.defaultdict(list)), 0
    for line in open(name).readlines()[:-1]:
        stage, key, at = line.split()
        if stage == 'append': last = int(key)
        node[stage][last if stage == 'serial' else int(key)].append(int(key if stage == 'serial' else at))
    nodes.append(node)
leader, *followers = sorted(nodes, key=lambda node: -len(node['batch']))
sums, count = collections.defaultdict(list), 0
for index, (commit, *_) in list(leader['commit'].items()):
    try:
        serial = leader['serial'][index][0]
        take, batches = leader['take'][serial][0], leader['batch'][serial]
        # The follower whose answer completed the majority.
        order = sorted(followers, key=lambda it: it['reply'][index][0])
        acks = sorted(leader['acked'][index])
        second = len(acks) > 1 and acks[1] < min(commit, leader['synced'][index][0])
        f, ack = order[second], acks[second]
        marks = [('propose', leader['append'][index][0]), ('replicate', min(leader['send'][index])), ('out', f['got'][index][0]),
                 ('accept', f['append'][index][0]), ('queue', f['write'][index][0]), ('sync', f['synced'][index][0]),
                 ('respond', f['reply'][index][0]), ('back', ack),
                 ('own_disk', ack if second else max(ack, leader['synced'][index][0])), ('commit', commit)]
    except IndexError:
        continue
    for batch in batches:
        sums['open'].append(take - batch)
        before = take
        for stage, at in marks:
            sums[stage].append(at - before)
            before = at
        sums['all'].append(commit - batch)
print(' '.join(f'{stage}={statistics.mean(it[len(it) // 3:]) / 1e3:.2f}' for stage, it in sums.items()))
