"""A backup worker that loses the store stalls the backup until its task fails, for about 21 s.

Trigger: the store stops answering one of seven stateless nodes. CONTROL=1 leaves that out.
"""

from backup_selects_unreachable_worker import measure_stalls
from harness import run_scenario

run_scenario(
    lambda cluster: measure_stalls(cluster, observation_seconds=35, max_stall_count=0),
    memory_mib=512,
)
