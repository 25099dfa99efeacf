# Leads of mirrors

| Lead | What was tried | Result |
|---|---|---|
| [An offer is lost with its mirror](bugs/r13-offer-lost-with-its-mirror.md) | Its script, and a reading of the three earlier looks | It shows. No running device has the manifest, and no further way was found |
| [A stalled mirror's file is sent twice](bugs/stalled-mirror-fetches-twice.md) | Its script. The rest is read only | It shows: over 1.5 times the bytes. The mirror's request is at the publisher before it freezes, and the reader cannot wait for a frozen mirror without end. Nothing was built |
| The eased tests E2, E3 and E4 | Read only | [The reasons for leaving them](limits-put-back.md#not-changed) stand. Each old bound forbids a failover that a starved mirror rightly causes |
