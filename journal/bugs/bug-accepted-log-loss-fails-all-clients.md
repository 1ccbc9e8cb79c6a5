# An accepted loss of later commits failed all clients

Seeds 63 and 86 at ea551bb5 ended with `history_diverged` in clients that had seen only kept versions. Their plan accepted "any commits after version V"
by its id, and any accepted id set `accepted_loss_version`, which fails every running client. That is needed only if ranges go back or become empty:
`skipped_versions` already fails a client that has seen a version after V. The stored plan now has `has_range_loss`.
