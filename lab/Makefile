# make -f lab/Makefile CHECKOUT=DIRECTORY NAME builds ./NAME from NAME.cpp, here or in the lab.
# CHECKOUT is an absolute path to commit e62bc52, after `make build`.
CHECKOUT ?= $(error pass CHECKOUT=DIRECTORY)
LAB := $(dir $(abspath $(lastword $(MAKEFILE_LIST))))
FLAGS := -std=c++20 -O2 -g1 -I$(LAB) -I$(CHECKOUT)/src
LIBRARIES := $(foreach name,simulator baselines medium scoring scenario protocol,$(CHECKOUT)/build/src/$(name)/libridgeline_$(name).a)
vpath %.cpp $(LAB)

lab_main.o: lab_main.cpp $(LAB)lab.hpp
	$(CXX) $(FLAGS) -c $< -o $@
	ln -sf $(CHECKOUT)/build/ridgeline-read-geodata .

%: %.cpp lab_main.o
	$(CXX) $(FLAGS) $< lab_main.o $(LIBRARIES) -lfmt -lmbedcrypto -ltbb -lGeographicLib -ltomlplusplus -lz -pthread -o $@
