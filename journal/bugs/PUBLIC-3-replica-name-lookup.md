# PUBLIC-3: replicas never reconnected while a name server was down

**Found** by a model that tested public deployments. With the first of two name servers silent, three healthy replicas produced no block.

**Cause.** The lookup needed 5 s, and each dial canceled it after 2 s.

**Fix.** Lookups run in the background for up to 30 s, and a dial uses the last result. Keepalives go to the address of the last connection.
A restarted node had the same fault: it reached 0 of 3 peers in 60 s. Nodes now use the same `tcpsocket.Dialer`.

**Cost.** After a change of address, one dial goes to the old one.

**Tests.** `TestLookupOutlastsADialAndItsResultOutlastsTheNameServer`, and `public3_name_server_down.py --peers` for the nodes.
