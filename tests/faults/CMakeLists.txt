ridgeline_add_tests(faults ridgeline_fuzz)
target_compile_definitions(
  faults_tests PRIVATE RIDGELINE_FAULT_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios/faults")
