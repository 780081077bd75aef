#pragma once

// Hides `symbol`, whose declaration in glibc's header has default visibility. A plug-in, or a program that
// loads libtgfs.so, must keep glibc's own definition.
#define TGFS_HIDE_SYMBOL(symbol) asm(".hidden " #symbol)
