option(RIDGELINE_LINK_LIBFUZZER "Build the libFuzzer targets, which needs Clang" OFF)
set(RIDGELINE_FUZZ_RUNS 10000 CACHE STRING "Input count of each fuzzer in the target run_fuzzers")
if(NOT RIDGELINE_LINK_LIBFUZZER)
  # This target is never built. It puts the sources into compile_commands.json for clang-tidy.
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(fuzzer_sources OBJECT EXCLUDE_FROM_ALL ${sources})
  target_link_libraries(fuzzer_sources PRIVATE ridgeline_harness)
  return()
endif()

add_library(fuzz_support OBJECT fuzz_support.cpp)
target_link_libraries(fuzz_support PUBLIC ridgeline_harness)
add_custom_target(run_fuzzers)

# Builds the fuzzer `name` from the remaining arguments, and makes `run_fuzzers` run it.
function(ridgeline_add_fuzzer name)
  add_executable(${name} ${ARGN})
  target_link_libraries(${name} PRIVATE fuzz_support)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_custom_target(
    run_${name} COMMAND ${name} ${${name}_flags} -seed=1 -runs=${RIDGELINE_FUZZ_RUNS} -timeout=60
                        -verbosity=0 -print_funcs=0 -print_final_stats=1)
  add_dependencies(run_fuzzers run_${name})
endfunction()

# libFuzzer would otherwise try only inputs of a few bytes in a run of this length.
set(node_fuzzer_flags -len_control=0 -max_len=256)
set(order_fuzzer_flags ${node_fuzzer_flags})
set(plaintext_fuzzer_flags ${node_fuzzer_flags})

ridgeline_add_fuzzer(frame_fuzzer frame_fuzzer.cpp)
ridgeline_add_fuzzer(plaintext_fuzzer frame_fuzzer.cpp null_cipher.cpp)
target_compile_definitions(plaintext_fuzzer PRIVATE RIDGELINE_NULL_CIPHER)
ridgeline_add_fuzzer(storage_fuzzer storage_fuzzer.cpp)
ridgeline_add_fuzzer(parity_fuzzer parity_fuzzer.cpp)
ridgeline_add_fuzzer(gossip_codec_fuzzer gossip_codec_fuzzer.cpp)
ridgeline_add_fuzzer(order_fuzzer order_fuzzer.cpp)
ridgeline_add_fuzzer(node_fuzzer node_fuzzer.cpp)
