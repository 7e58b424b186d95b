# Load shedding
