#!/usr/bin/env bash
# Has real programs write samples into the working directory. The argument is the side of a picture.
set -eu
side=${1:-24}
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

film() { ffmpeg -nostdin -v error -y -f lavfi -i "testsrc2=s=${side}x$side:d=0.2" "$@"; }
tone() { ffmpeg -nostdin -v error -y -f lavfi -i "sine=r=8000:d=${side}ms" "$@"; }
for kind in png jpg exr webp avif; do film -frames 1 "ffmpeg.$kind"; done
film -frames 1 -pix_fmt rgb24 ffmpeg.tiff
for kind in apng mp4 mov avi; do film "ffmpeg.$kind"; done
film -movflags +faststart faststart.mp4
film -c prores prores.mov
film -g 2 -movflags frag_keyframe+empty_moov -f mp4 - | cat >fragmented.mp4
film -g 2 -movflags frag_keyframe+empty_moov+skip_trailer -f mp4 - | cat >open-fragmented.mp4
tone ffmpeg.wav
tone ffmpeg.aiff
tone -rf64 always rf64.wav
tone -f wav - | cat >open-ffmpeg.wav
sox -n -r 8000 -b 8 sox.wav synth 201s sine
sox -n -r 8000 -b 16 -B sox-rifx.wav synth 0.02 sine
sox -V1 -n -r 8000 -t wav - synth 0.02 sine | cat >open-sox.wav

jpegtran -progressive -restart 1 ffmpeg.jpg >progressive.jpg
exiftool -q '-ThumbnailImage<=progressive.jpg' -o thumbnail.jpg ffmpeg.jpg
convert ffmpeg.png -compress rle magick.psd
convert ffmpeg.png -compress none magick-raw.psd
convert ffmpeg.png -compress rle magick.psb
tiffcp -c lzw -r 4 ffmpeg.tiff ffmpeg.tiff pages.tiff
convert ffmpeg.png -define tiff:tile-geometry=16x16 -define tiff:endian=msb TIFF64:big.tiff
oiiotool ffmpeg.png --ch R,A=G,Z=B --deepen -o deep.exr
oiiotool ffmpeg.png -d half --compression dwaa -o oiio.exr
exrmaketiled -m -t 8 8 oiio.exr mipmap.exr
exrmultipart -combine -i oiio.exr mipmap.exr -o parts.exr >/dev/null

gs -q -sDEVICE=pdfwrite -o ghostscript.pdf -c '0 0 9 9 rectfill showpage 0 0 5 5 rectfill showpage'
qpdf --linearize ghostscript.pdf linearized.pdf
qpdf --object-streams=generate ghostscript.pdf streams.pdf

text=$work/text
seq $((side * side)) >"$text"
zip -qj info.zip "$text"
zip -qj -fz zip64.zip "$text"
zip -q - - <"$text" | cat >streamed.zip
echo remark | zip -qj -0 -z nested.zip info.zip "$text"
7z a -bso0 p7zip.7z "$text"
tar -b1 -C "$work" --owner=0 --group=0 -cf gnu.tar text
for tool in gzip:gz bzip2:bz2 xz:xz zstd:zst pzstd:zst lz4:lz4 pigz:gz bgzip:gz; do "${tool%:*}" -c <"$text" >"${tool/:/.}"; done
lz4 -q -BX --content-size "$text" checked.lz4
zstd -q --no-check "$text" -o unchecked.zst
