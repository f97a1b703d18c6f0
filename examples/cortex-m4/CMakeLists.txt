# The protocol core and the embedding example as a bare-metal image. `make firmware` builds it.
cmake_minimum_required(VERSION 3.25)
project(ridgeline_firmware LANGUAGES C CXX)

set(MBEDTLS_SOURCE_DIR "" CACHE PATH "Source tree of Mbed TLS 2.28")
add_compile_options(-Wall -Wextra -ffp-contract=off -fno-math-errno)

set(mbedtls_sources aes.c ccm.c cipher.c cipher_wrap.c constant_time.c platform_util.c)
list(TRANSFORM mbedtls_sources PREPEND ${MBEDTLS_SOURCE_DIR}/library/)
add_library(mbedcrypto STATIC ${mbedtls_sources})
target_include_directories(mbedcrypto SYSTEM PUBLIC ${MBEDTLS_SOURCE_DIR}/include)
target_compile_definitions(mbedcrypto
                           PUBLIC MBEDTLS_CONFIG_FILE="${PROJECT_SOURCE_DIR}/mbedtls_config.h")

add_subdirectory(../../src/protocol protocol)
target_include_directories(ridgeline_protocol PUBLIC ../../src)
# These files have the loops over a digest's entries and over the roster. With -O2 they run a
# quarter fewer instructions, and the rest of the image stays small.
set(hot_sources
    dissemination/batch_planner dissemination/batch_selector dissemination/demand_scanner
    dissemination/digest_builder dissemination/frame_receiver dissemination/payload_planner
    dissemination/report_window dissemination/site_table dissemination/track_comparator
    reconciliation/release_policy reconciliation/replicated_table tracking/lattice tracking/track
    wire/exchange_frame wire/gossip_codec wire/parity_block wire/parity_decoder wire/parity_solver
    wire/report_batch wire/report_code wire/report_ranking)
list(TRANSFORM hot_sources REPLACE "(.+)" "../../src/protocol/\\1.cpp")
set_source_files_properties(${hot_sources} TARGET_DIRECTORY ridgeline_protocol
                            PROPERTIES COMPILE_OPTIONS -O2)

add_executable(firmware.elf decoder_load.cpp main.cpp measurement.cpp replay.cpp startup.cpp
                            ../embed/two_radios.cpp)
# The definition makes newlib declare sbrk.
target_compile_definitions(firmware.elf PRIVATE _DEFAULT_SOURCE)
target_link_libraries(firmware.elf PRIVATE ridgeline_protocol)
target_link_options(firmware.elf PRIVATE --specs=rdimon.specs -T ${PROJECT_SOURCE_DIR}/memory.ld
                    LINKER:--gc-sections)
