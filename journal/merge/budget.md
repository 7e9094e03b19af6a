# Metered links

## Problem

A camp that wrote nothing downloaded 50 to 890 MB a day. Only a [thin link](thin-links.md) got merged checkpoints, and a link that is fast
but billed could not say so. Nothing counted a site's bytes, and nothing could limit them.
