/* QEMU's mps2-an386 board. The RAM also holds the example's two emulated 1 MiB flash chips. */
MEMORY {
  FLASH (rx) : ORIGIN = 0x00000000, LENGTH = 1M
  RAM (rw) : ORIGIN = 0x20000000, LENGTH = 4M
}

ENTRY(handle_reset)

SECTIONS {
  .text : {
    LONG(ORIGIN(RAM) + LENGTH(RAM))  /* Initial stack pointer. */
    KEEP(*(.reset_vector))
    *(.text*) *(.rodata*) KEEP(*(.init)) KEEP(*(.fini))
    . = ALIGN(4);
    __init_array_start = .; KEEP(*(.init_array*)) __init_array_end = .;
  } > FLASH
  .ARM.exidx : { *(.ARM.exidx*) } > FLASH
  .data : ALIGN(8) { data_begin = .; *(.data*) } > RAM AT > FLASH
  .bss : { __bss_start__ = .; *(.bss*) *(COMMON) __bss_end__ = .; } > RAM
  . = ALIGN(8);
  end = .;
  __end__ = .;
  data_image_begin = LOADADDR(.data);
  data_image_end = LOADADDR(.data) + SIZEOF(.data);
  coprocessor_access_control = 0xE000ED88;
  system_tick = 0xE000E010;
}
