# Dear calls
