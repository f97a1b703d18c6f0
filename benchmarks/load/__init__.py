"""Record the clients of real radio processes under faults, and check the record."""
