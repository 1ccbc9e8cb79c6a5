# What a revocation cannot reach

Two known issues have no fix. Each proof compares two runs in which a process receives the same bytes, although the right actions differ.

## A client without the `.revoked` file that reaches only revoked servers

In the first run the server's credential is valid, and the client must use it. In the second, the credential has been revoked, but the client's files are the same, and no
server that knows it answers. The revoked server can send every byte that it sent in the first run. Only a bound on time could separate them: credentials that expire soon, and an issuer that is
always online. `--valid-for` already offers the first part.

## A superseded generation that reaches no node of the new incarnation

In the first run the other nodes have crashed, and the generation must keep committing, because it has all its logs. In the second, an operator has forced the others into a new incarnation,
and has revoked a credential there. The generation receives nothing in either run. It could stop after a timeout without the coordinators, but in the known issue's script it has the only coordinator itself.

## Outcome lookups and the repeated reads of watches

A reader of the code reported that these have no bound or quota. They are bounded: a lookup takes one of its tenant's read slots and searches at most `max_commit_expiry` of versions, and a watch takes a watch slot. Both
wait for the tenant's turn before each read, and are charged to it. The workload `additions-to-watched-key` runs the second case beside a neighbor; the first was not measured.

Neither counts towards the read quota. A refused lookup would delay the outcome of a commit that the commit quota has admitted. A watch reads again only after a commit to its key, which that quota limits too.
