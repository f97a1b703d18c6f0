# One reconciler

[docs/emergency.md](../docs/emergency.md#the-reconciler) describes it.
