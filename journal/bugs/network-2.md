# network-2: a revoked invitation enrols its holder

Found by a model tester. It is [consensus-5](consensus-5.md), with a slow catch-up.
