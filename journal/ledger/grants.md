# Grants: holders pass shares to each other

Under rules 6, every unit moved through the escrow owner, and [a stopgap](site-escrow.md) stated demands as keywords in a list of sites.
