BUILD_DIRECTORY ?= build

.PHONY: all
all:
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja
	cmake --build $(BUILD_DIRECTORY)
