# After a restore, nothing named a later mirror that had later work

Area: restore. State: fixed.

An independent tester of the operator's tools found it. A mirror was appointed after the backup, and had the only copy of later work. `mirror list` printed nothing.

It showed only the ledger's appointments. Now, while a share has yet to be shared again, it asks every serving peer for the shares of which that peer has unknown versions. A device that is no member of the restored group cannot be asked.

Test: `the_list_names_later_work_though_the_backup_lacks_its_mirror_or_its_share`.
