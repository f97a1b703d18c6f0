// Mbed TLS with only AES-CCM and AES-CTR, and with the AES tables in flash.
#pragma once

#define MBEDTLS_AES_C
#define MBEDTLS_AES_FEWER_TABLES
#define MBEDTLS_AES_ROM_TABLES
#define MBEDTLS_CCM_C
#define MBEDTLS_CIPHER_C
#define MBEDTLS_CIPHER_MODE_CTR

#include <mbedtls/check_config.h>
