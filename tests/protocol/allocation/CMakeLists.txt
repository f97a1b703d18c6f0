# A separate executable, because it replaces the allocator.
ridgeline_add_tests(protocol_allocation ridgeline_harness)
