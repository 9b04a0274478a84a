# Withheld bytes could leave behind a later reply

A node that is short of files closes writers as a stop does, and withholds the last two bytes of their replies. A SIGTERM then began that parting anew, whose first 300 ms withhold nothing. A reply in that time passed the withheld bytes, and the client read `:2:3`.

It was found by reading, and `TestWithheldBytesKeepTheirPlaceWhenAPartingBeginsAnew` shows it. Withheld bytes now leave first at any stage.
