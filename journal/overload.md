# Overload without a cliff
