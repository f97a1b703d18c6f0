#pragma once

#include <boost/geometry.hpp>
#include <boost/geometry/geometries/register/point.hpp>

#include "scenario/vector2.hpp"

BOOST_GEOMETRY_REGISTER_POINT_2D(ridgeline::Vector2, double, boost::geometry::cs::cartesian, east,
                                 north)
