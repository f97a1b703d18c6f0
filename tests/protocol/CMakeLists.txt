find_package(fmt REQUIRED)
find_package(rapidcheck REQUIRED)

file(GLOB harness_sources CONFIGURE_DEPENDS harness/*.cpp)
add_library(ridgeline_harness STATIC ${harness_sources})
target_include_directories(ridgeline_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests
                                                    ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(ridgeline_harness PUBLIC ridgeline_protocol ridgeline_scenario
                                               ridgeline_scoring fmt::fmt)

ridgeline_add_tests(protocol ridgeline_harness rapidcheck)
# nonce_recorder.cpp records the nonce of each encryption.
target_link_options(protocol_tests PRIVATE LINKER:--wrap=mbedtls_ccm_encrypt_and_tag)

add_subdirectory(allocation)
add_subdirectory(dissemination)
add_subdirectory(orders)
add_subdirectory(reconciliation)
