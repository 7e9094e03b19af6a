# `kumo check` no longer tested the refusal of an offline hub

A model found this. The check adds a hub that never runs, and requires that the refused request enrols nobody. Since nodes
enforce the planned hub count, each such request was refused as `plan_exceeded`, before the node looked for the hub.

The request now also demotes the admin that sends it, so the count does not grow. The report counts the intended refusals as
`offline_hubs_refused`. `running_nodes_are_driven_and_a_false_fault_declaration_fails` requires one; without the fix it counts 0.
